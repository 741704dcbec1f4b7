"""The schedule's action for several witnesses that lose their logs at once."""

from peermoe.ledger.witness import DATABASE_NAME


def wipe_witnesses(schedule):
    """A bare majority commits. All of it but one paused witness is then wiped, with the coordinators."""
    hosts = [node for node in schedule.clinics.values() if node.config.witness]
    if schedule._loss or not all(node.get_witness_reply().is_voter for node in hosts):
        return None
    schedule.random.shuffle(hosts)
    minority_count = len(hosts) // 2
    lagging, (current, *wiped) = hosts[:minority_count], hosts[minority_count:]
    images = {node: node.stop_process() for node in lagging}
    schedule.advance_time(schedule.random.uniform(0.5, 3))
    current.process.pause(schedule.random.uniform(2, 8))
    for node in wiped:
        images[node] = {name: image for name, image in node.stop_process().items() if name != DATABASE_NAME}
    for node in schedule.coordinators:
        if node.process and node.process.is_alive:
            node.stop_process()
            images[node] = {}
    for node, image in images.items():
        node.start_process(image)

    def has_caught_up():
        replies = [node.get_witness_reply() for node in wiped]
        return all(reply.is_voter and reply.position.first_index == 1 for reply in replies)

    schedule._loss = (wiped[0], has_caught_up)
    return f"{[node.name for node in wiped]} while {current.name} is paused"
