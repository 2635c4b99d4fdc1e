#!/usr/bin/env bash
# The other scripts in this folder source this file.

# Installs the Debian packages of the tools that are missing. Each is a command, or command:package.
install() {
  local tool missing=() root=()
  for tool; do
    command -v "${tool%%:*}" >/dev/null || missing+=("${tool##*:}")
  done
  ((EUID == 0)) || root=(sudo)
  if ((${#missing[@]})); then
    "${root[@]}" apt-get update -qq
    "${root[@]}" env DEBIAN_FRONTEND=noninteractive \
      apt-get install -qq --no-install-recommends "${missing[@]}"
  fi
}

# The backup tests start a real S3 server, which Debian does not have.
install_s3() {
  local seaweed=${XDG_CACHE_HOME:-$HOME/.cache}/gridfold-ci/seaweedfs
  ! command -v weed >/dev/null || return 0
  if [[ ! -x $seaweed/bin/weed ]]; then
    command -v micromamba >/dev/null || {
      echo "The backup tests need SeaweedFS. Put its 'weed' on the PATH, or micromamba to fetch it." >&2
      exit 1
    }
    micromamba create -y -q -p "$seaweed" -c conda-forge seaweedfs=4.18
  fi
  PATH+=:$seaweed/bin
}

# Debian puts nginx there, which only root has on its PATH.
PATH+=:/usr/sbin
