#!/usr/bin/env bash
# Runs the example with the packages of ../lightgbm, which micromamba installs if need be. LIGHTGBM_ENV names their folder.
cd "$(dirname "$0")" && exec ../demo.sh "${LIGHTGBM_ENV:-$PWD/../lightgbm/.env}"
