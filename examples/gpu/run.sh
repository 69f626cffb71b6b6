#!/usr/bin/env bash
# Installs the example's packages with micromamba, and runs it small, on the CPU. GPU_ENV names the folder for the packages.
# On a GPU, run measure.py with a Python that has PyTorch for CUDA. See docs/accelerators.md.
cd "$(dirname "$0")" && exec ../demo.sh "${GPU_ENV:-$PWD/.env}"
