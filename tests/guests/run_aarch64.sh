#!/bin/bash
# Runs COMMAND as root in a copy of this checkout in an emulated AArch64 machine without a network
# device, and returns its exit status (125 if the guest reported none).
#
# The first call builds a disk in CACHE_DIRECTORY from Debian's packages and the locked wheels, with
# a private apt state and no maintainer scripts. The guest has CACHE_DIRECTORY/shared at /shared.
# Requires `uv sync`, qemu-system-arm, qemu-user, cpio, e2fsprogs and an apt configuration for Debian 12.
set -euo pipefail
usage="usage: $0 [-c CPU_MODEL] [-k KERNEL_SERIES] [-m MEMORY_MIB] [-n CPU_COUNT] CACHE_DIRECTORY COMMAND..."
cpu_model=neoverse-n1 kernel_series=6.1 memory_mib=8192 cpu_count=$(nproc)
while getopts c:k:m:n: option; do
    case $option in
        c) cpu_model=$OPTARG ;; k) kernel_series=$OPTARG ;; m) memory_mib=$OPTARG ;; n) cpu_count=$OPTARG ;;
        *) echo "$usage" >&2; exit 2 ;;
    esac
done
shift $((OPTIND - 1))
(($# >= 2)) || { echo "$usage" >&2; exit 2; }
mkdir -p "$1/shared"
cache_directory=$(realpath "$1")
shift
cd "$(dirname "$0")/../.."
temporary_directory=$(mktemp -d -p "$cache_directory")
trap 'rm -rf "$temporary_directory"' EXIT
root=$cache_directory/root state=$temporary_directory/apt
kernel_directory=$cache_directory/kernel-$kernel_series
apt_options=(-qq -o APT::Architecture=arm64 -o APT::Architectures=arm64 -o "Dir::State=$state"
             -o "Dir::State::status=$state/status" -o "Dir::Cache=$state" -o APT::Sandbox::User=root)

unpack_packages() {  # Arguments: the target directory, and the words of an apt-get command.
    local target=$1 package
    shift
    mkdir -p "$state"/{lists,archives}/partial "$target"
    (cd "$state/archives" && apt-get "${apt_options[@]}" "$@")
    for package in "$state"/archives/*.deb; do
        dpkg --fsys-tarfile "$package" | tar -x --keep-directory-symlink -C "$target"
        rm "$package"
    done
}

build_root() {
    local name
    mkdir -p "$root"/{usr/{bin,sbin,lib},venv/bin,checkout,shared,root,tmp,proc,sys,dev,run}
    for name in bin sbin lib; do ln -sfn "usr/$name" "$root/$name"; done
    unpack_packages "$root" install --download-only --no-install-recommends -y base-files bash dash \
        busybox-static coreutils diffutils findutils grep gzip libc-bin mount procps sed tar util-linux \
        g++ gfortran libc6-dev libmpich-dev mpich netbase python3-dev strace
    # What the maintainer scripts would do.
    for name in mpicc mpicxx mpifort mpif90 mpiexec; do ln -sf "$name.mpich" "$root/usr/bin/$name"; done
    ln -sf gcc "$root/usr/bin/cc"
    echo 'root:x:0:0:root:/root:/bin/bash' > "$root/etc/passwd"
    echo '127.0.0.1 localhost guest' > "$root/etc/hosts"
    printf 'home = /usr/bin\ninclude-system-site-packages = false\n' > "$root/venv/pyvenv.cfg"
    uv export --quiet --frozen --no-hashes --no-emit-project |
        grep -vE '^(grimp|import-linter|mypy|playwright|ruff|veros)==' |
        uv pip install --quiet --no-deps --python-version 3.11 --python-platform aarch64-manylinux_2_36 \
            --only-binary :all: --link-mode copy --prefix "$root/venv" --requirements -
    sed -i '1s|^#!.*python.*|#!/venv/bin/python|' $(grep -lI '^#!.*python' "$root"/venv/bin/*)
    ln -sf /usr/bin/python3 "$root/venv/bin/python"
    printf '#!/venv/bin/python\nfrom tideover.__main__ import main\nmain()\n' > "$root/venv/bin/tideover"
    chmod +x "$root/venv/bin/tideover"
    local packages=$root/venv/lib/python3.11/site-packages
    echo /checkout/src > "$packages/tideover.pth"
    cp -r .venv/lib/python3.*/site-packages/tideover-*.dist-info "$packages"
    uv run --no-project --python 3.11 python -m compileall -qq -j0 -s "$root" -p / \
        "$root/usr/lib/python3.11" "$packages" || true  # Some packages hold invalid test sources.
    mke2fs -q -t ext4 -d "$root" "$temporary_directory/disk" 16G
    mv "$temporary_directory/disk" "$cache_directory/disk"
}

build_kernel() {
    local name files=$temporary_directory/kernel initrd=$temporary_directory/initrd
    name=$(apt-cache "${apt_options[@]}" pkgnames "linux-image-$kernel_series." |
        grep -E '[0-9]-arm64$' | sort -V | tail -1)
    unpack_packages "$files" download "$name"
    mkdir -p "$initrd"/{proc,root,"lib/modules/${name#linux-image-}"}
    cp "$root/usr/bin/busybox" "$initrd"
    local modules='virtio(_ring|_blk|_pci.*)?|9p|9pnet(_virtio)?|netfs|fscache|fuse|unix_diag'
    modules+='|ext4|jbd2|mbcache|crc16|crc32c_generic'
    find "$files" -regextype egrep -regex ".*/($modules)\.ko(\.xz)?" -exec cp -t "$initrd"/lib/modules/* {} +
    find "$initrd" -name '*.xz' -exec xz -d {} +
    cat > "$initrd/init" <<'END'
#!/busybox sh
/busybox mount -t proc proc /proc
depmod
for module in virtio_pci virtio_blk crc32c_generic ext4 9pnet_virtio 9p fuse unix_diag; do modprobe $module; done
mkdir -p /dev; mount -t devtmpfs devtmpfs /dev; mount -o nobarrier /dev/vda /root
mount -t 9p -o trans=virtio,msize=512000 call /root/run
exec switch_root /root /bin/bash /run/init
END
    chmod +x "$initrd/init"
    mkdir "$files/result"
    (cd "$initrd" && find . | cpio --quiet -o -H newc -R 0:0) > "$files/result/initrd"
    mv "$files"/boot/vmlinuz-* "$files/result/image"
    mv "$files/result" "$kernel_directory"
}

if [[ ! -e $cache_directory/disk || ! -e $kernel_directory ]]; then
    mkdir -p "$state/lists/partial"
    touch "$state/status"
    apt-get "${apt_options[@]}" update
    [[ -e $cache_directory/disk ]] || build_root
    [[ -e $kernel_directory ]] || build_kernel
fi

call_directory=$temporary_directory/call
mkdir -p "$call_directory/checkout"
git ls-files -z --cached --others --exclude-standard -- . ':!.ci' ':!journal' |
    tar -c --null --ignore-failed-read -T - | tar -x -C "$call_directory/checkout"
uv run --no-project --python 3.11 python -m compileall -qq -j0 -s "$call_directory" -p / "$call_directory/checkout/src"
for package in native mpi/interface; do  # The compiled libraries outlast this call.
    mkdir -p "$cache_directory/build/$package"
    ln -s "$cache_directory/build/$package" "$call_directory/checkout/src/tideover/$package/build"
done
pids=()
for name in client paging data_plane; do
    qemu-aarch64 -cpu neoverse-n1 -L "$root" -E NUMBA_OPT=0 -E PYTHONHASHSEED=0 -E OPENBLAS_NUM_THREADS=1 \
        "$root/usr/bin/python3" -S -c "import runpy, sys; sys.path += sys.argv.pop().split(':')
runpy.run_path('tests/guests/build_libraries.py')" "$name" "$PWD/.venv/bin/python" \
        "$call_directory/checkout/src:$root/venv/lib/python3.11/site-packages" &
    pids+=($!)
done
for pid in "${pids[@]}"; do wait "$pid"; done
tar -chf "$call_directory/checkout.tar" -C "$call_directory" checkout
cat > "$call_directory/init" <<END
export PATH=/venv/bin:/usr/sbin:/usr/bin HOME=/root LANG=C.UTF-8
mount -t proc proc /proc; mount -t sysfs sysfs /sys; mount -t devtmpfs devtmpfs /dev
mkdir /dev/shm; mount -t tmpfs tmpfs /dev/shm; chmod 666 /dev/fuse; chmod 1777 /tmp
ln -s /proc/self/fd /dev/fd; ln -s fd/0 /dev/stdin; ln -s fd/1 /dev/stdout; ln -s fd/2 /dev/stderr
mount -t 9p -o trans=virtio,msize=512000 shared /shared
busybox ip link set lo up; busybox hostname guest; stty -onlcr; ulimit -n 65536; ldconfig
tar -xf /run/checkout.tar -C /; cd /checkout
mkdir -p .ci/mpich; ln -s /usr/bin .ci/mpich/bin
${*@Q} </dev/null
echo \$? > /run/status
busybox reboot -f
END
qemu-system-aarch64 -machine virt,gic-version=3 -accel tcg,thread=multi,tb-size=1024 -cpu "$cpu_model" \
    -smp "$cpu_count" -m "$memory_mib" -nodefaults -nic none -display none -no-reboot -serial stdio \
    -drive "file=$cache_directory/disk,format=raw,if=virtio,snapshot=on" \
    -virtfs "local,path=$call_directory,mount_tag=call,security_model=none" \
    -virtfs "local,path=$cache_directory/shared,mount_tag=shared,security_model=none" \
    -kernel "$kernel_directory/image" -initrd "$kernel_directory/initrd" \
    -append "console=ttyAMA0 loglevel=0 panic=-1 mitigations=off" </dev/null || true
exit "$(cat "$call_directory/status" 2>/dev/null || echo 125)"
