"""The launcher forks after `provision_cluster`, so a thread that still exits would leave its locks held."""

import ctypes
import errno
import os
import threading
from contextlib import ExitStack
from unittest.mock import Mock

from peermoe.data.links import Link
from peermoe.testing.cluster import provision
from peermoe.testing.cluster.options import ClinicInput, ClusterOptions

DESTRUCTOR_DURATION_US = 500_000


def test_writer_threads_have_run_their_native_destructors(tmp_path, monkeypatch):
    libc, key, thread_ids = ctypes.CDLL(None), ctypes.c_uint(), []
    write_clinic = provision._NodeWriter.write_clinic
    monkeypatch.setattr("time.sleep", Mock(side_effect=OSError(errno.EINVAL, "as under libfaketime")))

    def write_with_slow_destructor(writer, clinic):
        thread_ids.append(threading.get_native_id())
        assert libc.pthread_setspecific(key, ctypes.c_void_p(DESTRUCTOR_DURATION_US)) == 0
        return write_clinic(writer, clinic)

    monkeypatch.setattr(provision._NodeWriter, "write_clinic", write_with_slow_destructor)
    clinics = [ClinicInput(f"clinic-{index}", Link(100, 100, inbound=True)) for index in range(5)]
    with ExitStack() as resources:
        assert libc.pthread_key_create(ctypes.byref(key), libc.usleep) == 0
        resources.callback(libc.pthread_key_delete, key)
        provision.lock_state_directory(tmp_path, resources)
        provision.provision_cluster(ClusterOptions(state_directory=tmp_path, clinics=clinics), resources)
        running_ids = set(map(int, os.listdir("/proc/self/task")))
    assert len(thread_ids) == len(clinics)
    assert running_ids.isdisjoint(thread_ids)
