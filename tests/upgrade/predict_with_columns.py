"""Trains a network with undeclared columns, exports it into a directory, and prints its answers.

It runs as a script, so that PYTHONPATH selects the release. An existing export is only queried.
"""

import json
import random
import sys
from pathlib import Path

from peermoe.matching import create_matcher
from peermoe.model import registry
from peermoe.model.columns import create_record
from peermoe.model.export import OfflineModel, write_model_file
from peermoe.simulation.network import SimulatedNetwork

# The values that each column has in training, and further ones.
VALUES = {
    "text": (["cough", "chest pain", "ankle pain"], ["cough, glucose 30", "cough, HR 170, weight 9"]),
    "glucose": (["4.5", "5.5", "6.1", "7", "22", ""], ["900", "99 mg/dL", "<2", "high", "5 Tage"]),
    "weight_lb": (["120", "150", "180", "210"], ["70 kg", "9"]),
    "temp": (["98.6", "37", "39.5"], ["986", "hot"]),
    "marker": (["10", "14", "90", "negative"], ["12 mg/dL", "09E01", "2 days", "positive"]),
    "arrival": (["Walk in", "Ambulance"], ["3", "Helicopter", "brought in by her two sons"]),
    "asthma_hx": (["0", "1"], ["-1", "Yes"]),
    "notes": (["ice applied", "Orange", "no fever since this morning at home"], ["3 falls", "Quarrington"]),
}


def create_visits(generator, count, has_new_values=False):
    for _ in range(count):
        row = [generator.choice(trained) for trained, _ in VALUES.values()]
        if has_new_values:
            index = generator.randrange(len(row))
            row[index] = generator.choice(list(VALUES.values())[index][1] + row[index : index + 1])
        is_urgent = row[0] == "chest pain" or row[1] == "22" or (row[5], row[6]) == ("Ambulance", "1")
        yield row, 1 if is_urgent else 3


def write_exports(directory):
    spec, generator = registry.create_spec("builtin", "12345", columns=list(VALUES)), random.Random(0)
    network = SimulatedNetwork(
        registry.load_model(spec), registry.create_aggregator(spec), create_matcher("usage", spec)
    )
    for name in "abcde":
        rows, labels = zip(*create_visits(generator, 150), strict=True)
        for row in rows if name == "e" else ():
            row[1] = row[1] and str(float(row[1]) * 18)
        network.add_clinic(name, [create_record(spec.columns, row) for row in rows], labels)
    for _ in range(8):
        network.run_round()
    for name, personal in (("shared", None), ("personal", network.trainers["e"].export_personal())):
        (directory / name).write_bytes(
            write_model_file(spec, network.shared, network.export_experts(), personal)
        )


if __name__ == "__main__":
    directory, answers = Path(sys.argv[1]), []
    if not (directory / "shared").exists():
        write_exports(directory)
    for name in ("shared", "personal"):
        model = OfflineModel(directory / name)
        columns = model.spec.get_columns() if hasattr(model.spec, "get_columns") else model.spec.columns
        notes = [create_record(columns, row) for row, _ in create_visits(random.Random(1), 400, True)]
        answers += model.predict_texts(notes).format_rows("12345")
    print(json.dumps(answers))
