# Each printed line once

## Problem

A repeated line was recognised by its index. A program that prints progress on a timer prints another number of lines when it repeats work, so as many
later lines were dropped or repeated, without a message. A resume also printed what the previous command had printed after its last store commit.

## Options

| Option | Why not |
|---|---|
| Hold lines back until their commit | Exact, but lines would arrive minutes late. |
| Compare the line at the same index | One extra line shifts all later ones, which then appear twice. |
| Number equal lines in the supervisor | The counts of all distinct lines would be in every checkpoint. |
| Cancel a line against an equal one of undone work | Chosen. |

Each record names its generation. The first record of a new one shows which lines are undone, and their hashes go into a multiset. A line is dropped only
in exchange for one of those, so the printed lines always include those of the final run. A resume fills its filter from the stored logs.

## Limits

- With timer lines, and records whose generations arrive out of order, a line can appear twice. A property test found that; it needs clocks that differ by
  more than a recovery takes. None is lost.
- A commit does not wait for the logs, since a takeover must not wait for the store. A node that dies first leaves a gap, which `tideover logs` names.
