# HIST-1: the rehearsal could exceed a control group's memory limit

- **Found by.** An independent tester (a language model).
- **Symptom.** In a container or under Slurm, the copies of the ranks could get the node killed.
- **Cause.** The rehearsal read the machine's free memory, and counted only arrays.
- **Fix.** It reads the control group's limit as the agent does, uses at most 75% of what is free, and checks the piece's size too.
- **Cost.** More rehearsals are omitted on a node that is short of memory, with a message.
- **Test.** `test_rehearsal_respects_memory_limit_of_control_group`.
