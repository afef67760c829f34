"""A cluster of real server processes on loopback, with TLS. FORESTAMP_BINARY names the executable."""

import os
import signal
import socket
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path

import grpc

REGION_COUNT, GROUP_COUNT = 3, 2


class Cluster:
    def __init__(self, cleanups: ExitStack) -> None:
        self._binary = os.path.abspath(os.environ["FORESTAMP_BINARY"])
        self._directory = Path(cleanups.enter_context(tempfile.TemporaryDirectory()))
        self._cleanups = cleanups
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self.addresses: dict[str, str] = {}
        lines = [f"regions = {[f'r{region}' for region in range(REGION_COUNT)]}", "tls_directory = 'certs'"]
        for region in range(REGION_COUNT):
            for group in range(GROUP_COUNT):
                name = f"r{region}n{group}"
                self.addresses[name] = self._reserve_address()
                lines += ["[[node]]", f"name = '{name}'", f"region = 'r{region}'", f"group = {group}", f"client_address = '{self.addresses[name]}'"]
                lines += [f"{field} = '{self._reserve_address()}'" for field in ("peer_address", "http_address")]
        (self._directory / "cluster.toml").write_text("\n".join(lines))
        for command in ("cert ca", "cert node", "cert client admin --role admin", "cert client reader --role read-only"):
            self.run_command(command)
        cleanups.callback(lambda: self.stop_nodes(signal.SIGKILL, *self._processes))
        self._start_nodes()
        self.run_command("init --if-needed")  # A plain init waits only 10 s for the syncs of the new data directories.

    def get_endpoints(self, region: int) -> list[str]:
        return [self.addresses[f"r{region}n{group}"] for group in range(GROUP_COUNT)]

    def get_credential_paths(self, name: str = "admin") -> list[Path]:
        return [self._directory / "certs" / file for file in ("ca.crt", f"client.{name}.key", f"client.{name}.crt")]

    def get_credentials(self, name: str = "admin") -> grpc.ChannelCredentials:
        return grpc.ssl_channel_credentials(*(path.read_bytes() for path in self.get_credential_paths(name)))

    def send_signal(self, number: signal.Signals, *names: str) -> None:
        for name in names:
            self._processes[name].send_signal(number)

    def stop_nodes(self, number: signal.Signals, *names: str) -> None:
        self.send_signal(number, *names)
        for name in names:
            self._processes.pop(name).wait()

    def revert_faults(self) -> None:
        self.send_signal(signal.SIGCONT, *self._processes)
        self._start_nodes()
        self.run_command(f"status --allow-slow --wait 2m --endpoint {self.addresses['r2n0']}")

    def _reserve_address(self) -> str:
        # While this socket is bound but does not listen, only a server that names the port can get it.
        reservation = self._cleanups.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{reservation.getsockname()[1]}"

    def _start_nodes(self) -> None:
        for name in self.addresses.keys() - self._processes.keys():
            arguments = [self._binary, "server", "--node", name, "--data-dir", name, "--log-level", "error"]
            self._processes[name] = subprocess.Popen(arguments, cwd=self._directory)

    def run_command(self, command: str) -> None:
        tls_files = {"FORESTAMP_TLS_CA": "certs/ca.crt", "FORESTAMP_TLS_CERT": "certs/client.admin.crt", "FORESTAMP_TLS_KEY": "certs/client.admin.key"}
        subprocess.run([self._binary, *command.split()], cwd=self._directory, env=tls_files, stdout=subprocess.DEVNULL, check=True)
