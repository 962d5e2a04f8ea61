"""Open bugs of a mirror after a failback."""

from tests.known_issues.support import check_promise, parametrize_trigger
from tests.recovery.model import corrupt_packs
from tests.recovery.test_mirror import update_mirror
from tests.recovery.test_second_promotion import end_failback


@parametrize_trigger("is_pack_lost", "a mirror removes a job's file before it reads the backup's")
def test_output_of_jobs_survives_an_unrecorded_loss(
    model, run_command, output, tmp_path, is_pack_lost
):
    model.add_file("input")
    model.publish()
    update_mirror(model, output)
    run_command("promote", "--yes", "--workers=1", "--mirror", output)
    (output / "result").write_bytes(data := model.random.randbytes(100))
    end_failback(model, output)
    model.add_file("result", data)
    model.publish()
    if is_pack_lost:
        corrupt_packs(tmp_path / "repository", data)
    run_command("mirror", "--once", "--workers=1", output, expected_exit_code=3 * is_pack_lost)
    with check_promise():
        assert data in [path.read_bytes() for path in output.iterdir()]
