from tests.support.cluster import write_test_data
from tests.support.commands import wait_until

CLINIC = "clinic-0004"


def test_running_clinic_trains_on_a_new_export_and_reports_a_bad_one(start_cluster, tmp_path):
    write_test_data(tmp_path, 8, note_limit=60)
    directory = tmp_path / CLINIC
    (directory / "train.csv").write_text("text,label\n")
    cluster = start_cluster("--round-interval", 0.5, "--id-column", "id", data_directory=tmp_path)
    pid = cluster.get_pid(CLINIC)

    def list_contributors():
        return {record["clinic"] for record in cluster.read_ledger("contribution_saved")}

    cluster.wait_for_round(4)
    assert list_contributors() == set(cluster.clinic_names) - {CLINIC}

    (directory / "bad.csv").write_text("text,label\nchest pain,2\nZebediah Quill MRN 4471902,9\n")
    rows = "".join(f'{index};"chest pain\r\nHR {90 + index}";2,0\r\n' for index in range(40))
    (directory / "week 2.csv").write_text(f"\ufeffTriage export\r\n\r\nID;TEXT;Label\r\n{rows}", "utf-8")
    wait_until(lambda: CLINIC in list_contributors())
    wait_until(lambda: "bad.csv, row 3: unknown label '9'" in cluster.read_log(CLINIC))
    (directory / "corrections.csv").write_text("id,text,label\n7,chest pain,1\n")
    wait_until(lambda: "week 2.csv: 1 of 40 notes are replaced by a newer row" in cluster.read_log(CLINIC))
    assert cluster.get_pid(CLINIC) == pid
    for name in cluster.nodes:
        assert "Quill" not in cluster.read_log(name)
