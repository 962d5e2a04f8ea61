def test_missing_path_shows_its_trailing_space(model, run_command, tmp_path):
    model.add_file("file", b"data")
    model.publish()
    (tmp_path / "list").write_text("/file\n/file \n")
    arguments = "restore", "--files-from", tmp_path / "list", tmp_path / "restored"
    assert "file '" in run_command(*arguments, expected_exit_code=3).output
