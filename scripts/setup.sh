# shellcheck shell=bash
# Installs what is missing, and nothing else. The other scripts source this file.

cd "$(dirname "${BASH_SOURCE[0]}")/.." || exit
export PATH="$PATH:${CARGO_HOME:-$HOME/.cargo}/bin:/usr/sbin:/sbin"

as_root() {
    if [ "$(id -u)" = 0 ]; then "$@"; else sudo "$@"; fi
}

# need COMMAND:PACKAGE[,PACKAGE...] ...
need() {
    local pair packages=() these
    for pair in "$@"; do
        if ! command -v "${pair%%:*}" >/dev/null; then
            IFS=, read -ra these <<<"${pair#*:}"
            packages+=("${these[@]}")
        fi
    done
    [ ${#packages[@]} -gt 0 ] || return 0
    if ! command -v apt-get >/dev/null; then
        echo "Install these first (the names are Debian's): ${packages[*]}" >&2
        return 1
    fi
    echo "Installing ${packages[*]}" >&2
    as_root apt-get update -qq
    as_root env DEBIAN_FRONTEND=noninteractive \
        apt-get install -qq --no-install-recommends "${packages[@]}" >&2
}

need_rust() {
    need cc:gcc,libc6-dev
    local wanted have
    wanted=$(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)
    have=$(cargo --version 2>/dev/null | cut -d' ' -f2) || true
    if [ -n "$have" ] && printf '%s\n' "$wanted" "$have" | sort --version-sort --check=quiet; then
        return
    fi
    echo "Installing Rust $wanted" >&2
    if ! command -v rustup >/dev/null; then
        need curl:curl update-ca-certificates:ca-certificates
        curl --proto '=https' --tlsv1.2 -sSf https://sh.rustup.rs |
            sh -s -- -y --no-modify-path --default-toolchain none
    fi
    rustup toolchain install "$wanted" --profile minimal --component clippy,rustfmt
    export RUSTUP_TOOLCHAIN=$wanted
    export PATH="${CARGO_HOME:-$HOME/.cargo}/bin:$PATH"
    hash -r
}
