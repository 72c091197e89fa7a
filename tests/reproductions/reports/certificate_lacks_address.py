"""A client that trusts the output of `kvmesh certificate` must reach a box with a wildcard listener at the box's IP address."""

import http.client
import os
import ssl
import subprocess
import sys

from model_harness import Box, run_check, write_generated_model

BOX_ADDRESS = "192.0.2.1"


def check_certificate(directory, is_control):
    for command in [
        "link set lo up",
        "link add flat0 type veth peer name flat1",
        f"address add {BOX_ADDRESS}/24 dev flat0",
        "link set flat0 up",
        "link set flat1 up",
    ]:
        subprocess.run(["ip", *command.split()], check=True)
    # The settings of step 3 of the operator's guide. The control binds the address itself.
    settings = {
        "http.listen_address": f"{BOX_ADDRESS if is_control else '0.0.0.0'}:0",
        "http.plain_networks": [],
        "http.api_key": "a-key-for-this-case-only",
        "model.thread_count": 1,
    }
    with Box(write_generated_model(directory / "model.gguf", 1), settings) as box:
        result = box.run_command("certificate")
        context = ssl.create_default_context(cadata=result.stdout)
        connection = http.client.HTTPSConnection(BOX_ADDRESS, box.port, context=context, timeout=30)
        try:
            connection.request("GET", "/healthz")
            print(f"HTTP {connection.getresponse().status}")
        except ssl.SSLCertVerificationError as error:
            if "allowed_hosts" not in result.stderr:
                return f"{error.verify_message} `kvmesh certificate` printed no warning"
    return None


if "KVMESH_CASE_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "KVMESH_CASE_NAMESPACE": "1"})
run_check(check_certificate)
