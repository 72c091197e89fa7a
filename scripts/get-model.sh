#!/usr/bin/env bash
# Usage: get-model.sh [granite-4.0-350m-Q5_0 | granite-4.0-350m | SmolLM2-135M-Instruct]
# Downloads a model (by default the first), converts it to GGUF in models/, and prints the file's path.
# The other two have Q8_0 weights. Does nothing if the file is already there with the expected checksum.
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
model_name=${1:-granite-4.0-350m-Q5_0}
weight_type=Q8_0
# The tests and `kvmesh-lab calibrate` need the small model, whichever is the default.
[ $# -gt 0 ] || "$0" SmolLM2-135M-Instruct >/dev/null
case $model_name in
granite-4.0-350m-Q5_0)
    model_name=granite-4.0-350m
    weight_type=Q5_0
    publisher=ibm-granite
    download_mb=710
    expected_sha256=92985ec13825379152efb2a64a3beb60e4074f36cb17575405a32d0bffe5ae13
    ;;
granite-4.0-350m)
    publisher=ibm-granite
    download_mb=710
    expected_sha256=acbf4fc2834328269b5c5d1decc7fad10431e20093c889bb13078dd4ecd79bd0
    ;;
SmolLM2-135M-Instruct)
    publisher=HuggingFaceTB
    download_mb=270
    expected_sha256=538774215e734851dab129cd4066bd7344887937ab5ecf889cfb0bb8d04a17c5
    ;;
*)
    echo "error: the model is $model_name, but must be granite-4.0-350m-Q5_0, granite-4.0-350m or SmolLM2-135M-Instruct" >&2
    exit 2
    ;;
esac
model_path=$repository/models/$model_name-$weight_type.gguf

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
        --repository "$publisher/$model_name" --weight-type "$weight_type" "$work_directory/model.gguf" >&2
    if ! has_expected_checksum "$work_directory/model.gguf"; then
        echo "error: the converted model does not have SHA-256 $expected_sha256" >&2
        exit 1
    fi
    mv "$work_directory/model.gguf" "$model_path"
fi
echo "$model_path"
