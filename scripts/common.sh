# Functions shared by ./run, ./test and scripts/*. Sourcing this file sets $repository and
# $programs.

repository=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
# The targets of scripts/build.
programs=(codedlm codedlm-faulty-device codedlm-faulty-coordinator codedlm-emulator)

run_as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

# list_packages LIST: prints the packages of scripts/packages/LIST.txt for this machine's release.
list_packages() {
  local codename
  codename=$(source /etc/os-release && echo "${VERSION_CODENAME:-}")
  sed -E "/^#/d; s/.* $codename=//; s/ .*//" "$repository/scripts/packages/$1.txt"
}

# install_packages LIST: installs the missing Debian packages of scripts/packages/LIST.txt.
install_packages() {
  local package missing_packages=()
  while read -r package; do
    if [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) != installed ]]; then
      missing_packages+=("$package")
    fi
  done < <(list_packages "$1")
  ((${#missing_packages[@]} > 0)) || return 0

  echo "Installing ${missing_packages[*]}" >&2
  run_as_root apt-get update -qq >&2
  run_as_root env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends \
    "${missing_packages[@]}" >&2
  # Debian starts these services on installation. Only the programs are needed.
  for package in etcd-server prometheus; do
    if [[ " ${missing_packages[*]} " == *" $package "* && -d /run/systemd/system ]]; then
      run_as_root systemctl disable --now "${package%-server}.service" >&2
    fi
  done
}

# install_python_packages LIST: installs scripts/requirements/LIST.txt into .venv.
install_python_packages() {
  local requirements=$repository/scripts/requirements/$1.txt
  local installed_copy=$repository/.venv/$1.txt
  if cmp -s "$requirements" "$installed_copy"; then return 0; fi
  [[ -x $repository/.venv/bin/pip ]] || /usr/bin/python3 -m venv "$repository/.venv"
  "$repository/.venv/bin/pip" install --quiet --disable-pip-version-check -r "$requirements" >&2
  cp "$requirements" "$installed_copy"
}

# Prints the number of parallel compiler processes: $CODEDLM_JOBS if set, else one per core and
# at most one per 1.5 GB of available memory.
get_job_count() {
  local core_count memory_limit
  core_count=$(nproc)
  memory_limit=$(awk '/^MemAvailable:/ { print ($2 < 1500000 ? 1 : int($2 / 1500000)) }' /proc/meminfo)
  echo "${CODEDLM_JOBS:-$((core_count < memory_limit ? core_count : memory_limit))}"
}

# configure_build DIRECTORY [CMAKE_OPTION...]. Concurrent stages of ./test share build directories,
# so this function and the next lock theirs.
configure_build() {
  mkdir -p "$1"
  flock "$1" cmake -S "$repository" -B "$1" -G Ninja --log-level=WARNING \
    -DCMAKE_CXX_COMPILER_LAUNCHER=ccache -DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=mold \
    -DCODEDLM_WARNINGS_AS_ERRORS="${CODEDLM_WARNINGS_AS_ERRORS:-OFF}" "${@:2}"
}

# build_targets DIRECTORY [TARGET...]
build_targets() {
  flock "$1" ninja -C "$1" -j "$(get_job_count)" "${@:2}"
}
