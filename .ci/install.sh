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

# Debian puts nginx there, which only root has on its PATH.
PATH+=:/usr/sbin
