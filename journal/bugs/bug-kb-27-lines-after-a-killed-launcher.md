# KB-27: lines appear twice after SIGKILL to the launcher

No fix is possible. A resume omits the lines that the stored logs have. The write to standard output and the write to the store are two operations, and SIGKILL can fall between them.
If the store is first, the resume omits a line that nobody has seen. If standard output is first, it repeats one. A pipe or a terminal cannot be read back to decide which has happened.
The launcher prints first, since a repeat loses nothing. `tideover logs` has each line once.

The other half concerns only lines that differ between two tries, such as a timer's, and that the manual already shows from both. See [Each printed line once](../printed-lines.md).
