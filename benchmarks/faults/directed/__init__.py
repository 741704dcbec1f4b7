"""Fault schedules that each aim at a documented promise. Run `python -m benchmarks.faults.directed`."""

SCHEDULES = {}


def register_schedule(**network_options):
    """The decorated function receives a running `Network` with those options, under load."""

    def register_function(function):
        SCHEDULES[function.__name__] = function, network_options
        return function

    return register_function
