"""A PostgreSQL server on loopback, for as long as a test needs it."""

import contextlib
import csv
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import tomllib
from pathlib import Path

import sqlalchemy
import tomli_w

from tests.support.commands import wait_until

PASSWORD = "synthetic-secret"
INITDB = max(Path("/usr/lib/postgresql").glob("*/bin/initdb"), default=None)


@contextlib.contextmanager
def run_postgresql():
    """Yield the URL of an empty database."""
    # PostgreSQL refuses to run as root, and no other user can enter pytest's directories.
    user = "postgres" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory() as directory, socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        Path(directory, "password").write_text(PASSWORD)
        if user:
            shutil.chown(directory, user)
        options = {"user": user, "cwd": directory, "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        arguments = "-D data -U clinic --pwfile password -A scram-sha-256 -E UTF8 --no-locale --no-sync"
        subprocess.run([INITDB, *arguments.split()], check=True, **options)
        listener.close()
        arguments = f"-D data -F -h 127.0.0.1 -p {port} -c unix_socket_directories="
        with subprocess.Popen([INITDB.with_name("postgres"), *arguments.split()], **options) as server:
            try:
                command = [INITDB.with_name("pg_isready"), "-q", "-h", "127.0.0.1", "-p", str(port)]
                wait_until(lambda: subprocess.run(command).returncode == 0)
                yield f"postgresql://clinic:{PASSWORD}@127.0.0.1:{port}/postgres"
            finally:
                server.send_signal(signal.SIGINT)


@contextlib.contextmanager
def run_database(directory):
    """Like `run_postgresql`, with SQLite on a machine without PostgreSQL."""
    with run_postgresql() if INITDB else contextlib.nullcontext(f"sqlite:///{directory}/ehr.sqlite") as url:
        yield url


def execute_sql(url, statement, rows=None):
    url = url.replace("postgresql:", "postgresql+psycopg:")
    with sqlalchemy.create_engine(url, poolclass=sqlalchemy.NullPool).begin() as connection:
        connection.execute(sqlalchemy.text(statement), rows)


def move_notes_to_database(cluster, clinic, url):
    """Replace a running clinic's training file by the table `visits`."""
    path, config_file = cluster.data_directory / clinic / "train.csv", Path(cluster.nodes[clinic].config_file)
    with path.open() as file:
        rows = [row | {"visit_id": number} for number, row in enumerate(csv.DictReader(file), 1)]
    execute_sql(url, "CREATE TABLE visits (visit_id int, text text, label text)")
    execute_sql(url, "INSERT INTO visits VALUES (:visit_id, :text, :label)", rows)
    config = tomllib.loads(config_file.read_text())
    config.setdefault("notes", {}).update(sql_url=url, sql_query="SELECT * FROM visits ORDER BY visit_id")
    config_file.write_text(tomli_w.dumps(config))
    cluster.kill_nodes(clinic)
    path.unlink()
    cluster.start_node(clinic)
