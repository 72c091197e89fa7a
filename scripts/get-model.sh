#!/usr/bin/env bash
# Downloads SmolLM2-135M-Instruct, converts it to GGUF (Q8_0) in models/, and prints the file's path.
# Does nothing if the file is already there with the expected checksum.
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
model_path=$repository/models/SmolLM2-135M-Instruct-Q8_0.gguf
expected_sha256=538774215e734851dab129cd4066bd7344887937ab5ecf889cfb0bb8d04a17c5

has_expected_checksum() {
    [ -f "$1" ] && [ "$(sha256sum <"$1" | cut -d' ' -f1)" = "$expected_sha256" ]
}

if ! has_expected_checksum "$model_path"; then
    mkdir -p "$repository/models"
    work_directory=$(mktemp -d "$repository/models/convert.XXXXXX")
    trap 'rm -rf "$work_directory"' EXIT
    echo "Downloading and converting SmolLM2-135M-Instruct (270 MB)" >&2
    python3 -m venv "$work_directory/venv"
    "$work_directory/venv/bin/pip" install --quiet --disable-pip-version-check \
        gguf==0.19.0 'numpy>=2,<3' 'huggingface_hub>=2.10,<3' >&2
    "$work_directory/venv/bin/python" "$repository/scripts/convert_model.py" "$work_directory/model.gguf" >&2
    if ! has_expected_checksum "$work_directory/model.gguf"; then
        echo "error: the converted model does not have SHA-256 $expected_sha256" >&2
        exit 1
    fi
    mv "$work_directory/model.gguf" "$model_path"
fi
echo "$model_path"
