"""An operator who changes the model of a network in which one clinic has its own unit and FHIR sources."""

import csv
import json
import random
import re
import shutil

from tests.data.test_fhir import create_observation, create_visit
from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until
from tests.support.deployment import Deployment

COLUMNS = {"heartrate": "heartrate:number", "troponin": "troponin:number:ng/L", "arrival": "arrival:category"}
# The last clinic's. It records troponin in ng/mL, and the heart rate under another code than the default.
LOCAL_UNITS = {"troponin": "troponin:number:ng/mL"}
LOCAL_CODES = {"heartrate": "1111-1", "troponin": "2222-2", "arrival": "3333-3"}
LOCAL_SCALE = 0.001


def create_rows(row_count, seed, scale=1.0):
    """Only a high troponin makes the acuity 2."""
    generator = random.Random(seed)
    return [
        {
            "text": f"{generator.choice(['fatigue', 'nausea', 'cough'])} for {generator.randint(2, 9)} days",
            "heartrate": generator.randint(62, 96),
            "troponin": round(
                scale * (generator.uniform(1, 14) if index % 3 else generator.uniform(500, 6e3)), 5
            ),
            "arrival": generator.choice(["ambulance", "walk in"]),
            "label": "4" if index % 3 else "2",
        }
        for index in range(row_count)
    ]


def create_hook_call(row):
    encounter, document, _ = create_visit("a", row["text"], 5)
    observations = [
        create_observation(name, "a", code, valueString=str(row[name])) for name, code in LOCAL_CODES.items()
    ]
    prefetch = {
        key: {"resourceType": "Bundle", "entry": [{"resource": item} for item in resources]}
        for key, resources in (("documents", [document]), ("observations", observations))
    }
    return {
        "hook": "patient-view",
        "hookInstance": "1",
        "context": {"patientId": "pa", "encounterId": "a"},
        "prefetch": prefetch | {"encounter": encounter},
    }


def wait_for_live_clinics(deployment, count):
    deployment.wait_for_json(
        COORDINATOR,
        "/v1/fleet?confirm=false",
        lambda fleet: sum(item["state"] == "live" for item in fleet["clinics"]) == count,
    )
    deployment.wait_for_json(COORDINATOR, "/v1/status", lambda status: not status["under_replicated_count"])


class Operator:
    """Follows docs/model-changes.md."""

    def __init__(self, deployment, seed):
        self.deployment, self.random = deployment, random.Random(seed)
        self.clinic, self.releases, self.expected = deployment.clinic_names[-1], [], None
        self.columns, self.change_count = ["heartrate", "troponin"], 0

    def start_network(self):
        deployment = self.deployment
        for index, name in enumerate(deployment.clinic_names):
            scale = LOCAL_SCALE if name == self.clinic else 1.0
            for file_name, rows in (
                ("train", create_rows(300, index, scale)),
                ("test", create_rows(45, 9, scale)),
            ):
                with (deployment.directory / "data" / name / f"{file_name}.csv").open(
                    "w", newline=""
                ) as file:
                    writer = csv.DictWriter(file, rows[0])
                    writer.writeheader()
                    writer.writerows(rows)
        deployment.start_founders(3)
        token = deployment.invite_clinics(self.clinic)[self.clinic]
        deployment.join_clinic(self.clinic, token, "--column", LOCAL_UNITS["troponin"])
        self.configure_clinic(self.columns)
        deployment.wait_for_round(8)
        self.promote_release()
        assert [row["label"] for row in self.expected[0]["predictions"]] == ["2", "4", "4"] * 2

    def run_command(self, *arguments, **keywords):
        return self.deployment.run_command(COORDINATOR, *arguments, **keywords)

    def configure_clinic(self, columns):
        """Restart the clinic if its settings are not those of `columns`."""
        path = self.deployment.get_config_file(self.clinic)
        content = path.read_text()
        for key, values in (
            ("columns", [LOCAL_UNITS[name] for name in columns if name in LOCAL_UNITS]),
            ("fhir_sources", [f"{name}=Observation:{LOCAL_CODES[name]}" for name in sorted(columns)]),
        ):
            content, count = re.subn(rf"(?ms)^{key} = \[.*?\]", f"{key} = {json.dumps(values)}", content)
            assert count == 1
        if content != path.read_text():
            path.write_text(content)
            self.restart_node(self.clinic)

    def read_answers(self):
        def post_request(name, path, body):
            def find_answer():
                response = self.deployment.send_request(name, "POST", path, body)
                assert response.status in (0, 200, 503) and b"approval_lost" not in response.body, response
                return response.status == 200 and response.parse_json()

            return wait_until(find_answer, description=f"{name} {path}")

        local_rows = create_rows(6, 99, LOCAL_SCALE)
        return [
            post_request(self.clinic, "/v1/predict", {"records": local_rows}),
            post_request(self.deployment.clinic_names[0], "/v1/predict", {"records": create_rows(6, 99)}),
            post_request(self.clinic, "/cds-services/patient-view", create_hook_call(local_rows[0])),
        ]

    def check_answers(self):
        assert self.expected is None or self.read_answers() == self.expected

    def wait_for_fleet(self):
        """Return once every clinic has a session, and so the current model."""
        self.deployment.wait_for_json(COORDINATOR, "/v1/status")
        spec = self.deployment.get_json(COORDINATOR, "/v1/models/current")["model"]["spec"]
        for name in self.deployment.clinic_names:
            self.deployment.wait_for_json(
                name,
                "/v1/schema?channel=latest",
                lambda schema: (schema["labels"], schema["columns"]) == (spec["labels"], spec["columns"]),
            )
        wait_for_live_clinics(self.deployment, 4)
        self.columns = spec["columns"][1:]

    def change_model(self, *arguments):
        self.run_command(*arguments)
        self.check_answers()
        self.wait_for_fleet()
        self.configure_clinic(self.columns)

    def replace_columns(self, columns=None):
        columns = columns or self.random.sample(sorted(COLUMNS), self.random.randint(1, 3))
        self.configure_clinic([name for name in self.columns if name in columns])
        self.change_model("model", "replace", *(f"--column={COLUMNS[name]}" for name in columns))

    def replace_labels(self):
        self.change_count += 1
        self.change_model("model", "replace", "--labels", f"1,2,3,4,5,other{self.change_count}")

    def set_option(self):
        self.change_count += 1
        self.change_model("model", "set", f"sample_size={100 + self.change_count}")

    def roll_back_model(self):
        self.change_model("rollback", "--release", self.random.choice(self.releases))

    def promote_release(self):
        if not self.releases or self.random.random() < 0.6:
            self.releases.append(f"release-{len(self.releases)}")
            self.run_command("release", self.releases[-1])
            name = self.releases[-1]
        else:
            name = self.random.choice(self.releases)
        body = {"release": name, "force": True}
        version = self.deployment.post_json(COORDINATOR, "/v1/promotions", body)["version"]
        for clinic in self.deployment.clinic_names:
            self.deployment.wait_for_json(clinic, "/v1/status", lambda s: s["served_version"] == version)
        self.expected = self.read_answers()
        for column in self.deployment.get_json(self.clinic, "/v1/schema")["declarations"]:
            assert column.get("local_unit") == ("ng/ml" if column["name"] == "troponin" else None)

    def restart_node(self, name=None, loses_disk=False):
        name = name or self.random.choice([COORDINATOR, self.clinic, self.deployment.clinic_names[0]])
        if name in self.deployment.processes:
            self.deployment.kill_node(name)
        if loses_disk:
            shutil.rmtree(self.deployment.directory / name / "state")
        self.deployment.start_node(name)
        self.deployment.wait_for_ready(name)
        self.wait_for_fleet()
        self.check_answers()

    def lose_disk(self):
        self.restart_node(self.clinic, loses_disk=True)


def create_deployment(directory):
    columns = [f"--column={COLUMNS[name]}" for name in ("heartrate", "troponin")]
    return Deployment(directory, *columns, "--witnesses", 3, "--round-interval", 1, clinic_count=4)
