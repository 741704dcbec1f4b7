from peermoe.coordinator.core.isolation import find_isolated_clinics

INBOUND = list("abcde")


def test_cut_off_clinic_is_told_from_the_peers_that_it_reports():
    assert find_isolated_clinics({"a": "bcde", "b": "acde", "c": "ab"}, INBOUND) == {"a", "b"}


def test_cut_off_outbound_clinics_isolate_no_holder():
    assert not find_isolated_clinics({f"outbound-{index}": INBOUND for index in range(20)}, INBOUND)


def test_every_author_keeps_two_holders():
    assert len(find_isolated_clinics(dict.fromkeys(INBOUND, INBOUND), INBOUND)) == len(INBOUND) - 3


def test_one_of_three_holders_is_isolated_if_the_others_reach_each_other():
    assert find_isolated_clinics({"a": "bc", "b": "a"}, list("abc")) == {"a"}


def test_outbound_clinics_decide_between_two_equal_sides():
    assert find_isolated_clinics({"a": "cd", "b": "cd", "outbound": "ab"}, list("abcd")) <= {"a", "b"}


def test_largest_domain_is_isolated_if_two_others_reach_each_other():
    get_domain = dict(zip(INBOUND, "xyzzz", strict=True)).__getitem__
    assert find_isolated_clinics({"a": "cde", "b": "cde"}, INBOUND, get_domain) == set("cde")
    assert find_isolated_clinics({"a": "bcde", "b": "cde"}, INBOUND, get_domain) == set("ab")


def test_smaller_of_two_domains_is_isolated():
    get_domain = dict(zip(INBOUND, "xxzzz", strict=True)).__getitem__
    assert find_isolated_clinics({"a": "cde", "b": "cde"}, INBOUND, get_domain) == set("ab")
