# A second AWS notice had the first one's deadline

Found by an independent tester (a language model).

- Cause: The time of the first was kept.
- Fix: A withdrawal resets it.
- Test: `test_second_aws_notice_has_its_own_deadline`
