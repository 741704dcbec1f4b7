"""`peermoe`, which logs each request to a holder that starts while one to its gateway is still pending."""

import runpy

from peermoe.blobs.download import Transfer

_choose_source = Transfer._choose_source


def log_bypass(transfer, tried):
    source = _choose_source(transfer, tried)
    for request in transfer._requests if source else ():
        node, upstream, _ = request.source
        if (
            upstream
            and not upstream.relays
            and source.node in upstream.holders
            and not source.is_backup_relay
        ):
            print(
                f"bypassed {node.name} for {transfer.digest} after {request.timeout_count} timeouts",
                flush=True,
            )
    return source


Transfer._choose_source = log_bypass
runpy.run_module("peermoe", run_name="__main__")
