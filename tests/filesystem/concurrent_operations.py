"""Checks a history of `programs/concurrent_calls.py`.

In each round every rank has made one call. Some order of those calls, applied one at a time, must
give their results and the state that was read afterwards.
"""

import dataclasses
import itertools


@dataclasses.dataclass
class State:
    links: dict
    lock_holders: dict
    log_runs: list

    def apply_operation(self, rank, name, *arguments):
        """Return the result of the call, or the name of its error."""
        match name, *arguments:
            case "append", count, size, _:
                self.log_runs.append([rank, count * size])
                return count * size
            case "lock", path:
                return None if self.lock_holders.setdefault(path, rank) == rank else "EAGAIN"
            case "unlock", path:
                if self.lock_holders.get(path) == rank:
                    del self.lock_holders[path]
            case "symlink", path, target:
                if path in self.links:
                    return "EEXIST"
                self.links[path] = target
            case _, path, *_ if path not in self.links:
                return "ENOENT"
            case "readlink", path:
                return self.links[path]
            case "unlink", path:
                del self.links[path]
            case "rename", source, target, is_exclusive:
                if is_exclusive and target in self.links:
                    return "EEXIST"
                self.links[target] = self.links.pop(source)
            case _:
                raise ValueError(f"unknown operation {name} with {arguments}")
        return None


def check_history(history):
    """Raise `AssertionError` at the first round that no order explains."""
    state = State({}, {}, [])
    for index, (calls, links, log_runs) in enumerate(history):
        for ranks in itertools.permutations(range(len(calls))):
            candidate = State(dict(state.links), dict(state.lock_holders), [])
            results = {rank: candidate.apply_operation(rank, *calls[rank][0]) for rank in ranks}
            has_results = all(results[rank] == result for rank, (_, result) in enumerate(calls))
            if has_results and (candidate.links, candidate.log_runs) == (links, log_runs):
                state = candidate  # The results determine who holds each lock.
                break
        else:
            raise AssertionError(f"round {index}: after {state}, {calls} gave {links}, {log_runs}")
