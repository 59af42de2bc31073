# EXT-5: with keys in the environment, the profile's region and endpoint were ignored

Found by an independent tester (a language model): requests were signed for us-east-1.

- Cause: To save botocore's import, static keys skipped the whole profile.
- Fix: It is skipped only if neither of its files exists, or the variables name both.
- Cost: 0.2 s for each command that now reads it.
- Test: `test_profile_gives_region_and_endpoint_beside_exported_keys`
