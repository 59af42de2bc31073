# Attributes that `state_dict()` omits

## Problem

The walk that refuses an import skipped everything that `state` reaches. An attribute that steps change and `state_dict()` omits was therefore
neither carried nor refused: the new job exited with 0 and other values. It is the commonest mistake in a port.

## Options

Only the last was built. The others were rejected on their counterexamples.

| Option | Why not |
|---|---|
| Refuse each changed attribute that the result of `state_dict()` does not contain by identity | Refuses a copy, `tolist()`, and a generator's `state`. |
| Look for an equal value anywhere in that result | Refuses what `load_state_dict()` computes again, and accepts a counter that happens to equal another. |
| Perturb the attributes in a copy of the source, load, and compare | Needs a perturbation for every type, and a copy of the data at each checkpoint. |
| The source stores a digest of each changed value, by key path. The import compares them after the load. | Chosen. It tests what the program's two methods really do. |

The price is that the refusal comes after the new job's set-up, not before its start. Values that no step changed are not compared, so new code
may change constants. An attribute that new code has removed is not compared either.

A digest must survive a copy: it ignores memory order, padding, the order of a set, NumPy's scalar types, and the blocks of a pandas table.
The first version missed a `pandas.Timestamp`, whose content is native; such values are now hashed by their `repr`.
Programs without such an object, and Veros, whose adapter finds changed attributes itself, pay nothing.

Cost at each checkpoint (measured once, CPU time, on a loaded machine): 0.05 s per GiB of arrays in C order, and 1.9 s per GiB in Fortran order.

## A retired checkpoint

Restoring the test of a source that deletes its checkpoint during an import showed that only the reader of format 3's pieces reported the
retirement. A released source's index gave "missing from the store". The check is now around the whole read, which covers chunks too.
