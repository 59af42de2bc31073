# Continuing released process images without their runtime

## The problem

`6543837` and `c9594b4c` stored a compiled model as an image that holds a client library, and that client forwards every MPI call to
a Python server. The old runtime is deleted, but a stopped job must go on with the same command and the same bits. The plan was to keep the
server as frozen code: `compiled/calls` and the Python MPI front end that it calls, and most of `compiled/image`.

## Options

| Option | Lines | Why not, or why |
|---|---|---|
| The old server as an mpi4py program in the rank's tree | Over 3,000 (projected) | It needs a port of every handler, and each call still crosses to an interpreter. Each later image would hold a Python process too. |
| Rebind the client's entry points to the new library | About 600 for MPI (projected) | The stored stack can return into the first 12 bytes of a short entry point, where a jump would go. Open MPI's handles and the client's own requests still need a translation, in four bindings. |
| **Serve the client's records in its own thread** | 600 of C and 300 of Python (measured) | Chosen. The client has already reduced all bindings to one form. |
| Translate the piece into format 3 records, in the supervisor | About 300 for the restore (projected) | The supervisor would block on the file server, and the converter would depend on the records and the tracer's state, which still change. |
| **Restore inside the rank, from a list of system calls** | 490 (measured) | Chosen. To the agent and the supervisor it is an ordinary launch, so a cut or a takeover in the middle needs no code. |

Only the chosen ones were built.

## What made it small

- **No patch of the client.** It writes a doorbell, reads a reply, and executes commands from its channel. With `/dev/null` and `/dev/zero` as those
  descriptors and a standing command that calls the bridge, it serves itself. A record beyond the end of its queue is never deferred.
- **No entry code.** The stored stack pointer points to the return address of the client's pause. The restorer jumps to the process's own `dlopen`
  with that stack, and the bridge's constructor recreates the MPI objects.
- **Only MPICH's C interface.** Objects are recreated by ordinary calls, with `MPI_Comm_create_group` and the old context as the tag. So the bridge
  depends on no table of the supervisor. Open MPI images use it too, because the old server gave both ABIs MPICH's answers.
- **System calls in place of the old vDSO.** Jumps to the new one would need its symbols after the exec. A clock costs a system call instead.

## Wrong guesses

- A restorer with its own C library beside the model's seemed simplest. Then `brk` is the restorer's, and glibc takes a higher break for success.
  The restore needs `PR_SET_MM_MAP`, which the sandbox had refused although an image holds all that it sets.
- Leaving the new vDSO in place, and starting again on a collision, never ends without address randomisation.
- The launch directory seemed the right working directory. But a released model never saw an earlier run's output there, and could now append to it.
  It runs in the output directory, where its inputs are unchanged files that the host backs.
- An unknown variable was first left to the client, which stops the model at its use, as in the release. There the right token helps on the next resume.
  After an upgrade it did not (measured), since the upgrade stores the values for good. Now it is refused before.
- Hiding every credential would silently change a parameter such as `GRID_KEY`. The client records the address of each variable that the model has
  read, so the upgrade keeps those.

## Evidence (measured)

- `tests/forwarding` compares with each release's uninterrupted run.
- By hand, MITgcm's baroclinic gyre with 4 ranks was stopped once by each release, whose installation was then deleted. It was resumed through injected
  kills and a reclaim. Each time, 884 of 888 files were identical, and the four `STDOUT` files differed. In rank 0's, only timers did.
- By hand, a model with 200 MB in each rank had a takeover before its first new step, three times, and once during a pause that was put between the
  restorer's `mmap` calls and its reads. Each output was identical.
