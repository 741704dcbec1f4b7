from typer.testing import CliRunner

from peermoe.cli.data import app
from peermoe.errors import InputError


def run_command(*arguments):
    return CliRunner().invoke(app, list(map(str, arguments)))


def test_generated_directory_passes_the_check(tmp_path):
    result = run_command("generate", "--clinics", 7, "--link-profile", "firewalled", "--output", tmp_path)
    assert result.output.startswith("Wrote 7 clinics")
    lines = run_command("check", tmp_path).output.splitlines()
    row_count = len((tmp_path / "clinic-0000/train.csv").read_text().splitlines()) - 1
    assert lines[0].startswith(f"{tmp_path}/clinic-0000 train: {row_count} notes")
    assert len(lines) == 15
    assert lines[-1].endswith("7 clinics, 5 inbound")


def test_check_takes_the_format_of_a_file_or_clinic_directory(tmp_path):
    (tmp_path / "archive").mkdir()
    (tmp_path / "week1.csv").write_bytes("Motif;Tri\nfièvre;rouge\ntoux;Vert\nchute;\n".encode("cp1252"))
    options = [
        "--text-column",
        "motif",
        "--label-column",
        "tri",
        "--labels",
        "rouge, vert",
        "--file-encoding",
        "cp1252",
    ]
    expected = "2 notes (rouge: 1, vert: 1), 1 rows skipped\n"
    assert run_command("check", tmp_path / "week1.csv", *options).output == expected
    summary, notice = run_command("check", tmp_path, *options).output.splitlines(keepends=True)
    assert summary == f"{tmp_path} train: {expected}"
    assert notice.startswith(f"{tmp_path}/archive is not read")
    assert isinstance(run_command("check", tmp_path).exception, InputError)
