#!/usr/bin/env bash
# Applies each defect to a temporary copy of HEAD and shows that the simulation catches it.
# Usage: scripts/seeded-defects/run.sh [PATCH...]
# A patch with a `Test:` line is run against that directed test, and any other against the random scenario.
# COMMIT replaces HEAD. SEED_COUNT (default 20000) limits the seeds per defect,
# THREAD_COUNT (default: all cores) its threads, and JOB_COUNT (default 4) the defects that run at once.
set -euo pipefail

(($# > 0)) || set -- "$(dirname "$0")"/*.patch
mapfile -t patches < <(realpath "$@")
cd "$(dirname "$0")/../.."

readonly seed_count=${SEED_COUNT:-20000} thread_count=${THREAD_COUNT:-$(nproc)} job_count=${JOB_COUNT:-4}
readonly combine_script=$PWD/scripts/seeded-defects/combine_defects.py
CARGO_TARGET_DIR=$(realpath -m "${CARGO_TARGET_DIR:-target}/seeded-defects")
export CARGO_TARGET_DIR
# A fixed path keeps the builds of later runs incremental.
readonly copy_directory=$CARGO_TARGET_DIR/source
rm -rf "$copy_directory"
mkdir -p "$copy_directory"
export CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_DEBUG=false
export CARGO_PROFILE_RELEASE_INCREMENTAL=true
readonly simulation=$CARGO_TARGET_DIR/release/freshdex-simulation
git archive "${COMMIT:-HEAD}" | tar --extract --touch --directory "$copy_directory"
cd "$copy_directory"

run_cargo() {
  cargo "$1" --quiet --release -p freshdex-simulation "${@:2}"
}

build_simulation() {
  run_cargo build --message-format short --bins --test simulation 2>build.log || { cat build.log >&2 && return 2; }
}

# Prints the first failed seed of the directed test $1 or, if that is empty, of the random scenario.
# A test that could not reach its schedule has not detected the defect.
find_failure() {
  if [[ -n $1 ]]; then
    run_cargo test --test simulation "$1"
  else
    local command=("$simulation" --seed-count "$seed_count" --failure-limit 1)
    # A defect can abort the process in one seed before another one has reported its failure.
    "${command[@]}" --thread-count "$thread_count" || (($? <= 1)) || "${command[@]}" --thread-count 1
  fi 2>/dev/null | grep --invert-match 'incomplete schedule' | grep --max-count 1 '^seed ' || true
}

# Reports whether the current build fails with the defect of the patch $1.
check_defect() {
  local name test_name failure
  name=$(basename "$1" .patch)
  test_name=$(sed -n 's/^Test: //p' "$1")
  failure=$(FRESHDEX_DEFECT=$name find_failure "$test_name")
  # The defect is caught only if the same run passes without it.
  if [[ $failure =~ ^seed\ ([0-9]+) ]] &&
    { [[ -n $test_name ]] || ./unpatched-simulation --first-seed "${BASH_REMATCH[1]}" >/dev/null; }; then
    echo "caught $name: ${failure:0:160}"
  else
    echo "MISSED $name ${failure:0:160}" | tee --append missed.log
  fi
}

cp -R crates original-crates
python3 "$combine_script" "${patches[@]}" >separate-patches
build_simulation
cp "$simulation" unpatched-simulation
mapfile -t test_names < <(sed -n 's/^Test: //p' "${patches[@]}" | sort -u)
((${#test_names[@]} == 0)) || run_cargo test --test simulation -- "${test_names[@]}" >test.log || { cat test.log >&2 && exit 2; }
for patch in "${patches[@]}"; do
  (($(jobs -rp | wc -l) < job_count)) || wait -n
  grep --quiet --line-regexp --fixed-strings "$patch" separate-patches || check_defect "$patch" &
done
wait

mapfile -t separate_patches <separate-patches
cp -R original-crates/. crates
for patch in "${separate_patches[@]}"; do
  patch --quiet --no-backup-if-mismatch --strip 1 <"$patch"
  build_simulation
  check_defect "$patch"
  patch --quiet --no-backup-if-mismatch --strip 1 --reverse <"$patch"
done
[[ ! -e missed.log ]]
