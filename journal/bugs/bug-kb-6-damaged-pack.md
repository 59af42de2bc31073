# KB-6: a damaged pack spoiled every checkpoint that shares it

- **Found by:** A review of the incremental flush.
- **Symptom:** Stated in [static pages](../static-page-damage.md): the earlier checkpoints of `--keep` stayed unusable, and two faults left no checkpoint.
- **Cause:** A read used only the packs of its own checkpoint, although the neighbouring checkpoints have independent copies of all static pages.
- **Fix:** An export, an import, and a resume of the last store commit take each damaged or missing page from any other checkpoint of the group, by its digest. A resume that can fall back still does. New pages are not read back: each is verified when it is used.
- **Repair:** With `--keep-interval`, all kept checkpoints can be links of one damaged object. So with `--keep`, a flush that finds the damage rebuilds the pack from those pages, with its own name and bytes, in every checkpoint that has it. That needs an intact copy of each damaged page. A pack that no flush reuses is not examined.
- **Cost:** None without damage.
- **Tests:** `test_static_pages_of_a_damaged_pack_are_read_from_another_checkpoint`, `test_damaged_pack_of_an_earlier_checkpoint_is_rewritten`
