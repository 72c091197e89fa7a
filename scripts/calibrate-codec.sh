#!/usr/bin/env bash
# Writes MODEL.calibration, with which boxes code the state of the GGUF file MODEL.
# Usage: scripts/calibrate-codec.sh MODEL [--divergence KL] [--per-channel]
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
environment=$repository/target/calibration-venv
python3 -m venv "$environment"
"$environment/bin/pip" install --quiet --disable-pip-version-check \
    'accelerate>=1.16,<2' 'blake3>=1,<2' gguf==0.19.0 'safetensors>=0.8,<1' 'torch>=2.13,<3' transformers==5.27.1 >&2
exec "$environment/bin/python" "$repository/scripts/calibrate_codec.py" "$@"
