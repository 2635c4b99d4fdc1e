#!/usr/bin/env bash
# The launcher's start caches, which hold a node's classes as the JVM has loaded and linked them.
# There is one for each kind of node, release, JDK and processor. The launcher sources this file.
# shellcheck disable=SC2154

# Sets cache_dir, and fails if there is no folder that only this user or root can write to.
# The JVM takes a colon for the end of a cache's path, and then does not start.
find_cache_dir() {
  if [[ -n ${GRIDFOLD_CACHE:-} ]]; then
    cache_dir=$GRIDFOLD_CACHE
  elif [[ -n ${CACHE_DIRECTORY:-} ]]; then
    cache_dir=${CACHE_DIRECTORY%%:*}
  elif [[ -f $home/pom.xml ]]; then
    cache_dir=$home/cli/target/start-cache
  else
    cache_dir=${XDG_CACHE_HOME:-${HOME:-}/.cache}/gridfold
  fi
  [[ $cache_dir != off ]] && (umask 022 && mkdir -p "$cache_dir") 2>/dev/null &&
    cache_dir=$(readlink -f "$cache_dir") && [[ $cache_dir != *:* ]] &&
    [[ $(stat -c '%u %A' "$cache_dir") =~ ^(0|$EUID)\ d....-..-.$ ]]
}

# Sets cache_stem, and cache if there is a sound one. The JVM would run a damaged or stale cache's
# code, so its name holds the checksums of what it was made from, and of itself.
find_cache() {
  local jars sum
  IFS=: read -ra jars <<<"$class_path"
  sum=$({
    cksum "${jars[@]}" "$jdk/release" "$launcher"
    stat -Lc '%s %Y' "${jars[@]}" "$jdk/lib/modules"
    grep -m 1 -E '^(flags|Features)' /proc/cpuinfo || true
  } | cksum)
  cache_stem=$cache_dir/$kind-${sum%% *}
  for cache in "$cache_stem"-*.aot; do
    sum=$(cksum "$cache" 2>/dev/null) && [[ $cache == "$cache_stem-${sum%% *}.aot" ]] && return
  done
  return 1
}

# Gives a node its cache, or else has it run "prepare" later, if that fits beside it.
use_start_cache() {
  # The JVM refuses a cache beside an archive of the user's own.
  [[ "${GRIDFOLD_JAVA_OPTS:-} ${JAVA_TOOL_OPTIONS:-} ${JDK_JAVA_OPTIONS:-} ${_JAVA_OPTIONS:-}" =~ -Xshare|-XX:(AOT|Shared|ArchiveClasses|DumpLoaded) ]] && return
  find_cache_dir || return 0
  if find_cache; then
    options+=("-XX:AOTCache=$cache" '-Xlog:aot*=off,cds*=off')
  elif [[ -z ${GRIDFOLD_NO_PREPARE:-} && -w $cache_dir ]] && ((2 * half_mib - mib >= 1024)); then
    options+=(-Dgridfold.prepare=true)
  fi
}

# Runs a step of "prepare" at the lowest priority, and gives up if the caller, as a node, has ended.
prepare_step() {
  (
    echo 1000 >/proc/self/oom_score_adj || true
    exec nice -n 19 "$jdk/bin/java" "$@"
  ) >>prepare.log 2>&1 </dev/null &
  step=$!
  while [[ -d /proc/$step ]]; do
    ((PPID <= 1)) || [[ -d /proc/$PPID ]] || exit 1
    sleep 0.2
  done
  wait "$step" && return
  mv prepare.log ..
  fail "could not make a start cache; see $cache_dir/prepare.log"
}

end_prepare() {
  local job
  for job in $(jobs -pr); do kill -KILL "$job"; done
  wait 2>/dev/null
  rm -rf "$cache_dir/training"
}

make_cache() {
  local work=$cache_dir/training sum old
  [[ $(</proc/meminfo) =~ MemAvailable:\ +([0-9]+) ]]
  ((BASH_REMATCH[1] >> 20 && $(stat -fc '%a * %S' "$cache_dir") >> 30)) ||
    fail "making a start cache needs 1 GiB of free memory, and as much room in $cache_dir"
  trap end_prepare EXIT
  rm -rf "$work" "$cache_dir/prepare.log"
  mkdir -m 700 "$work"
  cd "$work" || exit
  # Its nodes must take no port that the user's options name, and leave no vouchers.
  unset JAVA_TOOL_OPTIONS JDK_JAVA_OPTIONS _JAVA_OPTIONS
  export RUNTIME_DIRECTORY=$work
  options+=(-Xms64m -Xmx384m -XX:MaxDirectMemorySize=128m -XX:ActiveProcessorCount=2
    -Dgridfold.memoryMib=512)
  prepare_step -Xmx64m -XX:TieredStopAtLevel=1 -XX:-UsePerfData -cp "$lib/*" io.gridfold.cli.Main \
    init --dir secrets a=127.0.0.1
  prepare_step "${options[@]}" -XX:AOTMode=record -XX:AOTConfiguration=seen -cp "$class_path" \
    io.gridfold.cli.node.Training
  prepare_step "${options[@]}" -XX:AOTMode=create -XX:AOTConfiguration=seen -XX:AOTCache=cache \
    -cp "$class_path"
  sum=$(cksum cache)
  chmod 444 cache
  mv -f cache "$cache_stem-${sum%% *}.aot"
  # Both kinds of two releases stay.
  stat --printf '%Y %n\0' "$cache_dir"/{small,large}-*.aot | sort -znr | tail -zn +5 |
    while read -rd '' _ old; do rm -f "$old"; done
}

# The command "prepare". The lock lets one of many callers make the cache while the others wait.
prepare() {
  [[ $* =~ ^(--memory[=\ ][^-]+)?$ ]] || fail "prepare takes only --memory. See 'gridfold prepare --help'."
  find_cache_dir ||
    fail "$cache_dir is no folder of this user's alone, or has a colon. Set GRIDFOLD_CACHE to another."
  GRIDFOLD_JAVA_OPTS='' node_options "$@"
  exec 9<"$cache_dir"
  until flock -w 1 9; do ((PPID <= 1)) || [[ -d /proc/$PPID ]] || exit 1; done
  find_cache || make_cache
  echo "The start cache for $kind nodes is in $cache_dir."
  exit
}
