from tests.image import corpus
from tests.image.driver import run_plan


def test_shared_lock_of_a_mapping_is_saved_beside_a_descriptors(kernel_support, tmp_path):
    plan = corpus.create_plan(["shared_locks"], tmp_path, captures_per_step=1, restore_interval=1)
    result = run_plan(plan)
    assert result.restore_count > 0
    corpus.check_result(result, corpus.run_uninterrupted(plan))
