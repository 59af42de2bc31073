# CORE-211, CORE-210: a gateway's maintenance page revoked an intact checkpoint, or failed the job

Found by an independent tester (a language model): two seconds of redirects during a resume sent the job back to step 0.

- Cause: obstore follows a redirect, with no option against it, and returns the page as the object. Three equal reads counted as proof of damage.
- Fix: After each failed read, a key that is never written must be absent. Otherwise the store is unavailable, which every caller outlasts.
- Cost: One request for each failed read.
- Test: `test_page_is_an_outage_and_no_damage`
