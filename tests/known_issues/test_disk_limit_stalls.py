from tests.deterministic.test_disk_limits import count_merged_contributions, count_unmerged_contributions
from tests.support.known_bugs import expect_known_bug, mark_known_bug


# Only some schedules show this bug and the last one, and unrelated changes alter the schedule of a seed.
@mark_known_bug("Merges stall under a very low disk limit", is_intermittent=True)
def test_every_round_merges_while_heads_and_releases_take_two_thirds_of_the_limits():
    merged_counts = count_merged_contributions(8000, seed=11)
    with expect_known_bug():
        assert all(merged_counts)


@mark_known_bug("Merges stall under a very low disk limit")
def test_every_round_merges_while_heads_and_releases_take_five_sixths_of_the_limits():
    merged_counts = count_merged_contributions(6400)
    with expect_known_bug():
        assert all(merged_counts[1:])


@mark_known_bug("At the disk limit, contributions can miss their round", is_intermittent=True)
def test_no_round_leaves_a_contribution_unmerged_at_the_disk_limit():
    unmerged_counts = count_unmerged_contributions(seed=5)
    with expect_known_bug():
        assert not any(unmerged_counts), unmerged_counts
