# KB-29: `tideover check` cannot verify P1 to P3 after a silent loss

Seen on 224 machines, where a lost node took its last 14 s of events with it.

No fix is possible that keeps the store off the critical path. A node can be lost between any event and its write, so the log is complete only if each capture, copy and load waits
for a write of its event to the store. Commits and takeovers would then stop in a store outage, against the promise that they continue.
A shorter period only narrows the gap: 224 nodes that wrote every second would take half of the file server's 450 requests a second.

The answer is true: `check` says "not verifiable" for those promises, names the missing entries, and never reports them as kept.
