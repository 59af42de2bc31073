# CI-1: a keeper printed a traceback when its agent closed the channel

Found by a full run of `.ci/run`, in `test_resume_with_lower_descriptor_limit_names_it_and_loses_nothing`.

- Cause: After a failed start, `run_group` waited for the channel's end with a bare `recv`. A Unix socket that is closed with unread messages resets its peer.
  Its three sends could likewise meet a closed channel.
- Fix: It waits with `receive_message`, which handles the reset, and ignores a closed channel in a send. Every other `recv` in the source handles the reset already.
- Test: `test_keeper_ends_silently_when_agent_closes_channel` forces both orders.
