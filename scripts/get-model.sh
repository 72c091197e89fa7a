#!/usr/bin/env bash
# Usage: get-model.sh [SmolLM2-135M-Instruct | granite-4.0-350m]
# Downloads a model (by default the first), converts it to GGUF (Q8_0) in models/, and prints the file's path.
# Does nothing if the file is already there with the expected checksum.
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
model_name=${1:-SmolLM2-135M-Instruct}
model_path=$repository/models/$model_name-Q8_0.gguf
case $model_name in
SmolLM2-135M-Instruct)
    publisher=HuggingFaceTB
    download_mb=270
    expected_sha256=538774215e734851dab129cd4066bd7344887937ab5ecf889cfb0bb8d04a17c5
    ;;
granite-4.0-350m)
    publisher=ibm-granite
    download_mb=710
    expected_sha256=acbf4fc2834328269b5c5d1decc7fad10431e20093c889bb13078dd4ecd79bd0
    ;;
*)
    echo "error: the model is $model_name, but must be SmolLM2-135M-Instruct or granite-4.0-350m" >&2
    exit 2
    ;;
esac

has_expected_checksum() {
    [ -f "$1" ] && [ "$(sha256sum <"$1" | cut -d' ' -f1)" = "$expected_sha256" ]
}

if ! has_expected_checksum "$model_path"; then
    mkdir -p "$repository/models"
    work_directory=$(mktemp -d "$repository/models/convert.XXXXXX")
    trap 'rm -rf "$work_directory"' EXIT
    echo "Downloading and converting $model_name ($download_mb MB)" >&2
    python3 -m venv "$work_directory/venv"
    "$work_directory/venv/bin/pip" install --quiet --disable-pip-version-check \
        gguf==0.19.0 'numpy>=2,<3' 'huggingface_hub>=2.10,<3' >&2
    "$work_directory/venv/bin/python" "$repository/scripts/convert_model.py" \
        --repository "$publisher/$model_name" "$work_directory/model.gguf" >&2
    if ! has_expected_checksum "$work_directory/model.gguf"; then
        echo "error: the converted model does not have SHA-256 $expected_sha256" >&2
        exit 1
    fi
    mv "$work_directory/model.gguf" "$model_path"
fi
echo "$model_path"
