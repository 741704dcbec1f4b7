"""The schedule's action for several witnesses that lose their logs at once."""

from peermoe.ledger.witness import DATABASE_NAME


def wipe_witnesses(schedule):
    """A bare majority commits. Then the coordinators are wiped, with all of it but one paused witness.

    Or one of that majority returns with an old log, while the others are paused.
    """
    hosts = [node for node in schedule.clinics.values() if node.config.witness]
    if schedule._loss or not all(node.get_witness_reply().is_voter for node in hosts):
        return None
    schedule.random.shuffle(hosts)
    minority_count = len(hosts) // 2
    lagging, (current, *wiped) = hosts[:minority_count], hosts[minority_count:]
    paused, old_logs = [current], {}
    if schedule.random.random() < 0.5:
        paused, wiped = [current, *wiped[1:]], wiped[:1]
        old_logs = {DATABASE_NAME: wiped[0].copy_disk()[DATABASE_NAME]}
    images = {node: node.stop_process() for node in lagging}
    schedule.advance_time(schedule.random.uniform(0.5, 3))
    before = current.get_witness_reply().position
    for node in paused:
        node.process.pause(schedule.random.uniform(2, 8))
    for node in wiped:
        images[node] = {name: image for name, image in node.stop_process().items() if name != DATABASE_NAME}
        images[node] |= old_logs
    for node in schedule.coordinators:
        if node.process and node.process.is_alive:
            node.stop_process()
            images[node] = {}
    for node, image in images.items():
        node.start_process(image)

    def has_caught_up():
        replies = [node.get_witness_reply() for node in wiped]
        return all(
            reply.is_voter
            and reply.position.first_index == 1
            and reply.position.last_epoch > before.last_epoch
            for reply in replies
        )

    schedule._loss = (wiped[0], has_caught_up)
    return f"{[node.name for node in wiped]} while {[node.name for node in paused]} are paused"
