#!/usr/bin/env bash
# The other scripts in this folder source this file, to run their steps side by side.

JAVA_HOME=$(bin/gridfold --java-home)
# Only the test of the start cache makes one.
export JAVA_HOME GRIDFOLD_NO_PREPARE=1

logs=$PWD/target/checks
mkdir -p "$logs"
steps=()

maven() {
  mvn --batch-mode --no-transfer-progress "$@"
}

# Starts a step: a name, and its command. With few cores the steps run in turn.
step() {
  local name=$1
  shift
  (
    began=$SECONDS
    # In a subshell of its own, so that the first failure within a function ends the step.
    ("$@") >"$logs/$name.log" 2>&1 </dev/null &
    if wait $!; then
      echo "$name passed in $((SECONDS - began)) s"
      grep -E '^\[[A-Z]+\] Tests run:.*Skipped: [0-9]+$|: SKIPPED: |^[0-9]+ of [0-9]+ (scripts|planted)' "$logs/$name.log" || true
    else
      echo "$name FAILED after $((SECONDS - began)) s. This ends $logs/$name.log:"
      tail -n 80 "$logs/$name.log"
      exit 1
    fi
  ) &
  steps+=($!)
  (($(nproc) >= 16)) || finish_steps
}

# Waits for every step, and exits with 1 if one has failed.
finish_steps() {
  local pid failed=0
  for pid in "${steps[@]}"; do
    wait "$pid" || failed=1
  done
  steps=()
  ((failed == 0)) || exit 1
}

# Runs a command on the cores that others leave idle. That suits whatever no real clock can fail,
# and keeps it from starving the tests of real nodes.
on_idle_cores() {
  chrt --idle --pid 0 "$BASHPID"
  "$@"
}

# Builds the jars, the release and the tests, once for all the steps. They must not write to these.
build() {
  [[ -z ${GRIDFOLD_BUILT:-} ]] || return 0
  rm -rf ./*/target/{surefire,failsafe}-reports
  # One test runs, so that Maven fetches its test runner before several steps would at once.
  step build maven --threads 3 -Dnolint -Dtest=LayoutTest -Dsurefire.failIfNoSpecifiedTests=false \
    -DskipITs -Dmdep.outputFile=target/class-path verify dependency:build-classpath
  finish_steps
  export GRIDFOLD_BUILT=1 GRIDFOLD_NO_BUILD=1
}

# Runs Maven's goals on the build. The phase "compile" does nothing but let modules find each other.
# A test runner empties its temporary folder, so two that shared one could lose their lists of tests.
on_build() {
  maven -Dnolint -Dmaven.main.skip -Dmaven.resources.skip -Dsurefire.failIfNoSpecifiedTests=false \
    -Dfailsafe.failIfNoSpecifiedTests=false "-DtempDir=runner-$BASHPID" --also-make compile "$@"
}

# Fails unless a folder has a report of each class, which is given as a file, Class or Class#method.
require_reports() {
  local reports=$1 test class missing=()
  for test in "${@:2}"; do
    class=$(basename "${test%#*}" .java)
    compgen -G "$reports/TEST-*.${class}[.\$]*" >/dev/null || missing+=("$class")
  done
  ((${#missing[@]} == 0)) || {
    echo "These classes did not run: ${missing[*]}"
    return 1
  }
}

# Runs a module's unit tests, but not those of the modules below it, nor the classes that a file
# lists. Of those it runs only what the file gives as Class#method. Further arguments go to Maven.
test_module() {
  local module=$1 left_out=$2 tests
  mapfile -t tests < <(find "$module/src/test/java" -name '*Test.java' -printf '%P\n' | while read -r file; do
    class=$(basename "$file" .java)
    if grep -qx "$class" "$left_out"; then
      grep "^$class#" "$left_out" || true
    else
      echo "$file"
    fi
  done)
  on_build --projects "$module" surefire:test "-Dtest=$(printf '%s,' "${tests[@]}")" "${@:3}" &&
    require_reports "$module/target/surefire-reports" "${tests[@]}"
}

# Starts that as a step for each of the clients' modules. Their tests have time-outs of seconds.
start_client_tests() {
  local module
  for module in bench chaos client; do
    step "$module" test_module "$module" "$@" -Dtest.forks=2
  done
}

# The same for the other modules, which fill the machine.
start_heavy_tests() {
  step sim on_idle_cores test_module sim "$@"
  step server test_module server "$@"
  step cli test_module cli "$@" -Dtest.forks=2
}

# Runs those of the tests that start real nodes which are given, as Class or Class#method.
test_real_nodes() {
  on_build --projects cli failsafe:integration-test failsafe:verify "-Dit.test=$(printf '%s,' "$@")" &&
    require_reports cli/target/failsafe-reports "$@"
}

# Checks the format, and compiles with Error Prone and NullAway. It leaves the build alone.
# Given some files, it checks only those, against the build's classes.
lint_java() {
  local copy only=()
  copy=$(mktemp -d)
  # shellcheck disable=SC2064 # The variable is gone when the trap runs.
  trap "rm -r '$copy'" EXIT
  cp -r --parents pom.xml LICENSE ./*/pom.xml ./*/src "$copy"
  if (($# > 0)); then
    # So set, Maven compiles just the files that are newer than their classes.
    only=(-Dmaven.compiler.useIncrementalCompilation=false "-DspotlessFiles=$(printf '.*/%s,' "$@")")
    cp -r --parents ./*/target/*classes "$copy"
    touch --date='1 hour' "${@/#/$copy/}"
  fi
  maven --file "$copy/pom.xml" --threads 3 "${only[@]}" spotless:check test-compile
}

# The same for the files that have changed since this branch left the given commit.
lint_changed_java() {
  local base changed files
  base=$(git merge-base "$1" HEAD)
  changed=$(git diff --name-only --diff-filter=d "$base" && git ls-files --others --exclude-standard)
  mapfile -t files < <(grep '^[a-z]*/src/.*\.java$' <<<"$changed")
  if grep -q 'pom\.xml$' <<<"$changed"; then
    lint_java
  elif ((${#files[@]} > 0)); then
    lint_java "${files[@]}"
  fi
}

# Lints everything that is not Java or the map page.
lint_scripts() {
  local scripts
  mapfile -t scripts < <(git grep -lE '^#!/usr/bin/env bash' -- ':!*.md')
  shellcheck "${scripts[@]}"
  shfmt --diff --indent 2 --case-indent "${scripts[@]}"
  flake8 --config known-issues/.flake8 cli/src/test
  mypy --strict --cache-dir /dev/null --ignore-missing-imports --explicit-package-bases cli/src/test/resources
  flake8 --config known-issues/.flake8 {known-issues,regressions}{,/run} sim/model
  mypy --strict --cache-dir /dev/null known-issues known-issues/run regressions sim/model
  MYPYPATH=known-issues mypy --strict --cache-dir /dev/null regressions/run
  clang-format --dry-run --Werror sim/model/votes.cpp
  cppcheck --quiet --enable=warning,portability,performance --error-exitcode=1 sim/model/votes.cpp
  promtool test rules deploy/alerts-test.yml
}
