# Roots that were named one boundary late replaced the announced ones

- **Found by** seeds 7300243 and 7300912, traced by a model.
- **Symptom:** An upstream without the header endpoint announced the right roots, and its duty responses named those of one epoch earlier. Two probes replaced the root, and wrong duties fired.
- **Cause:** Each boundary's response was judged alone.
- **Fix:** The view's earlier root cannot be the later one while the earlier changes, or while the head is between the boundaries. Such responses are ignored, and a new earlier root awaits the later boundary's response.
- **Cost:** A silent reorg of the earlier root is followed one response later.
- **Test:** `upstream_that_names_each_root_one_boundary_late_changes_no_root` in `internal/core/testdata/contradictions.txt`.
