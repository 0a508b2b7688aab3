# Sourced by the rig: fetches QEMU and a kernel with Soft-RoCE, and makes a guest's first files.
#
# The packages are Debian's. They are unpacked under $RIG, and not installed: a kernel's package
# would change how this machine boots, and QEMU's may conflict with a newer qemu-utils.

MODULES="virtio_pci virtio_net 9pnet_virtio 9p crc32_generic rdma_rxe sch_netem"

# unpack FOLDER PACKAGE...
unpack() {
    local folder=$1 deb
    shift
    mkdir -p "$folder"
    (cd "$folder" && apt-get -qq -o APT::Sandbox::User="$(id -un)" download "$@")
    for deb in "$folder"/*.deb; do
        dpkg-deb -x "$deb" "$folder"
        rm "$deb"
    done
}

# add_module NAME: a module goes after those that it needs. One that has no file is built in.
add_module() {
    local name=${1//-/_} modules=$RIG/image/modules file needed
    [ ! -e "$modules/$name.ko" ] || return 0
    file=$(find "$RIG/image/kernel" -name "${name//_/[-_]}.ko*" -print -quit)
    [ -n "$file" ] || return 0
    xz -dcf "$file" >"$modules/$name.ko"
    for needed in $(tr '\0' '\n' <"$modules/$name.ko" | sed -n 's/^depends=//p' | tr , ' '); do
        add_module "$needed"
    done
    echo "$name" >>"$modules/order"
}

# Debian 12 has Linux 6.12 under a name of its own. Later releases have it, or a newer one, by default.
kernel_package() {
    apt-cache depends linux-image-6.12-amd64 linux-image-amd64 2>/dev/null |
        awk '/Depends: linux-image/ && !found++ {print $2}'
}

fetch_packages() {
    local image=$RIG/image missing module
    rm -rf "$image"
    mkdir -p "$image/modules"
    update_packages
    missing=$(apt-get -s install --no-install-recommends qemu-system-x86 | awk '/^Inst/ {print $2}')
    # shellcheck disable=SC2086
    unpack "$image/tools" busybox-static qemu-system-{x86,common,data} seabios $missing
    unpack "$image/kernel" "$(kernel_package)"
    for module in $MODULES; do add_module "$module"; done
    mv "$image"/kernel/boot/vmlinuz-* "$image/vmlinuz"
    rm -r "$image/kernel"
}

# Fetches the packages, unless this version of this file has already done so.
prepare_image() {
    mkdir -p "$RIG/run"
    {
        flock 9
        if ! cmp -s lab/rdma/image.sh "$RIG/image/made-by"; then
            fetch_packages
            cp lab/rdma/image.sh "$RIG/image/made-by"
        fi
    } 9>"$RIG/lock"
}

# make_initrd FILE: a guest's root. The guest mounts this machine's /usr in it, read-only.
make_initrd() (
    local root=$1.root name host
    mkdir -p "$root"/{boot,etc,proc,sys,dev,tmp,usr,root,run}
    cp lab/rdma/guest/* "$(find "$RIG/image/tools" -path '*/bin/busybox')" "$root/boot"
    cp -r "$RIG/image/modules" "$root"
    cd "$root"
    mv boot/init .
    for name in bin sbin lib lib64; do ln -s "usr/$name" "$name"; done
    for name in alternatives ld.so.cache libibverbs.d openmpi; do
        [ ! -e "/etc/$name" ] || cp -a "/etc/$name" etc
    done
    echo 'root:x:0:0::/root:/bin/bash' >etc/passwd
    echo '127.0.0.1 localhost' >etc/hosts
    for host in $(hosts); do echo "10.78.0.$((host + 1)) host$host" >>etc/hosts; done
    find . | boot/busybox cpio -o -H newc -R 0:0 >"$1" 2>/dev/null
)
