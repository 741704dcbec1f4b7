import json
from collections import Counter

import numpy as np
import pytest

from peermoe.config import NoteFormat
from peermoe.data.complaints import COMPLAINTS
from peermoe.data.exports import check_exports
from peermoe.data.generate import LABELS, SCENARIOS, generate_clinics, write_data_directory
from peermoe.data.links import read_links
from peermoe.data.rendering import render_notes
from peermoe.errors import InputError

COMPLAINT_BY_PHRASE = {phrase: index for index, item in enumerate(COMPLAINTS) for phrase in item.phrases}


def find_complaint(text):
    """Return the complaint of the longest phrase in the first sentence, or None after a typo."""
    words = text.split(". ")[0].split()
    phrases = (
        " ".join(words[start : start + size]) for size in (4, 3, 2, 1) for start in range(2, len(words))
    )
    return next((COMPLAINT_BY_PHRASE[phrase] for phrase in phrases if phrase in COMPLAINT_BY_PHRASE), None)


def count_complaints(clinic):
    counts = Counter(map(find_complaint, clinic.train_texts))
    return np.array([counts[index] for index in range(len(COMPLAINTS))])


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_seed_determines_the_clinics(scenario):
    assert generate_clinics(scenario, 3, 7) == generate_clinics(scenario, 3, 7)
    assert generate_clinics(scenario, 3, 7) != generate_clinics(scenario, 3, 8)


def test_sizes_are_heavy_tailed_and_labels_imbalanced():
    clinics = generate_clinics("skew", 300, 0)
    sizes = [len(clinic.train_texts) for clinic in clinics]
    assert min(sizes) == 20
    assert 125 <= np.median(sizes) <= 180
    assert 1500 <= max(sizes) <= 5000
    counts = Counter(label for clinic in clinics for label in clinic.train_labels)
    assert set(counts) == set(LABELS)
    assert counts["3"] > 3 * counts["1"]
    assert clinics[7].name == "clinic-0007"


def test_conflict_relabels_18_of_48_complaints_and_leaves_texts_unchanged():
    changed_complaints = Counter()
    conflicting = generate_clinics("conflict", 100, 1)
    for original, clinic in zip(generate_clinics("skew", 100, 1), conflicting, strict=True):
        assert clinic.train_texts == original.train_texts
        rows = zip(clinic.train_texts, clinic.train_labels, original.train_labels, strict=True)
        changed_complaints.update(find_complaint(text) for text, new, old in rows if new != old)
    assert sum(count >= 20 for index, count in changed_complaints.items() if index is not None) == 18
    assert Counter(clinic.practice_group for clinic in conflicting) == dict.fromkeys(range(4), 25)


def test_garbage_clinics_have_random_training_labels_and_clean_test_labels():
    clinics = generate_clinics("garbage", 60, 2)
    assert sum(clinic.is_garbage for clinic in clinics) == 3
    for original, clinic in zip(generate_clinics("skew", 60, 2), clinics, strict=True):
        assert clinic.test_labels == original.test_labels
        agreement = np.mean(np.array(clinic.train_labels) == original.train_labels)
        assert agreement < 0.45 if clinic.is_garbage else agreement == 1


def test_complaint_mix_depends_on_the_scenario():
    distances = {}
    for scenario in ("iid", "skew"):
        counts = np.array([count_complaints(clinic) for clinic in generate_clinics(scenario, 40, 3)])
        large = counts[counts.sum(axis=1) > 200]
        mixes = large / large.sum(axis=1, keepdims=True)
        distances[scenario] = np.abs(mixes - mixes.mean(axis=0)).sum(axis=1).mean() / 2
    assert distances["iid"] < 0.2
    assert distances["skew"] > 0.4

    counts = np.array([count_complaints(clinic) for clinic in generate_clinics("hot-rare", 60, 3)])
    assert counts.sum(axis=0).max() > 0.4 * counts.sum()
    assert ((counts >= 2).sum(axis=0) <= 2).sum() >= 6


def test_vitals_and_negation_change_the_acuity_only_where_they_should():
    def measure_effect(complaint, marker):
        texts, acuities = render_notes(
            np.random.default_rng(0), np.full(6000, COMPLAINT_BY_PHRASE[complaint])
        )
        is_marked = np.array([marker in text for text in texts])
        return acuities[is_marked].mean() - acuities[~is_marked].mean()

    assert measure_effect("cough", "88%") < -0.5
    assert abs(measure_effect("ankle injury", "88%")) < 0.25
    assert measure_effect("cough", "reports hemoptysis") < -0.5
    assert measure_effect("cough", "denies hemoptysis") > 0


def test_written_directory_reads_back(tmp_path):
    clinics = generate_clinics("conflict", 6, 0)
    write_data_directory(clinics, tmp_path)
    truth = json.loads((tmp_path / "truth.json").read_text())
    assert read_links(tmp_path / "links.csv") == {clinic.name: clinic.link for clinic in clinics}
    for clinic in clinics:
        snapshot = check_exports(tmp_path / clinic.name, LABELS, NoteFormat())
        assert snapshot.train.texts == clinic.train_texts
        assert [LABELS[index] for index in snapshot.test.label_indices] == clinic.test_labels
        assert truth[clinic.name] == {"practice_group": clinic.practice_group, "is_garbage": False}


def test_existing_files_are_never_overwritten(tmp_path):
    (tmp_path / "links.csv").write_text("original")
    with pytest.raises(InputError, match="is not empty"):
        write_data_directory(generate_clinics("iid", 1, 0), tmp_path)
    assert (tmp_path / "links.csv").read_text() == "original"


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (("hot", 1, 0), "unknown scenario 'hot'"),
        (("iid", 0, 0), "clinic count is 0"),
        (("iid", 1, -1), "seed is -1"),
        (("iid", 1, 0, "fast"), "unknown link profile 'fast'"),
    ],
)
def test_invalid_arguments_are_named(arguments, message):
    with pytest.raises(InputError, match=message):
        generate_clinics(*arguments)
