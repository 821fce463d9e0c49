"""What every server sees of the machine, where the machine has it. A `*` stands for any part of one name."""

SYSTEM = (
    # Programs and libraries.
    "/usr /usr/local/* /bin /sbin /lib* /nix/store /gnu/store /snap "
    "/run/current-system /run/opengl-driver "
    "/etc/alternatives /etc/ld.so.* /etc/ld-musl-* /etc/python* /etc/java* /etc/perl /etc/fonts "
    "/etc/terminfo /etc/profile /etc/profile.d /etc/bash.bashrc /etc/bashrc /etc/mime.types /etc/magic "
    # Facts of the machine.
    "/etc/os-release /etc/lsb-release /etc/debian_version /etc/machine-id /etc/localtime "
    "/etc/timezone /etc/locale.alias "
    # Users.
    "/etc/passwd /etc/group /etc/nsswitch.conf /etc/login.defs /etc/shells /etc/pam.d "
    "/etc/security/*.conf /etc/security/*.d "
    # Names.
    "/etc/hosts /etc/hostname /etc/host.conf /etc/resolv.conf /etc/gai.conf /etc/services /etc/protocols "
    # Certificates, but no private keys.
    "/etc/ssl/certs /etc/ssl/cert.pem /etc/ssl/ca-bundle.pem /etc/ssl/*.cnf /etc/ca-certificates "
    "/etc/pki/ca-trust /etc/pki/tls/certs /etc/pki/tls/cert.pem /etc/pki/tls/*.cnf /etc/crypto-policies "
    "/var/lib/ca-certificates "
    # What `pip install --user` installs.
    "~/.local/lib "
    # The kernel, and the services that know users and names.
    "/sys /run/nscd /run/systemd/userdb /var/lib/sss/mc /var/lib/sss/pipes/nss "
    "/run/systemd/resolve /run/avahi-daemon "
    # Plain devices.
    "/dev/null /dev/zero /dev/full /dev/random /dev/urandom /dev/tty /dev/log /dev/fuse /dev/sgx* "
    # Accelerators' networks and drivers. The agent's `cards` say which of NVIDIA's devices are left out.
    "/dev/nvidia* /dev/infiniband /dev/gdrdrv /dev/cxi* /dev/knem /dev/xpmem "
    "/run/nvidia* /etc/nvidia-* /etc/nvidia/nvidia-* /etc/nccl.conf /etc/cufile.json "
    "/etc/libibverbs.d /etc/rdma "
    "/etc/OpenCL /etc/vulkan /etc/glvnd /opt/rocm* /opt/amdgpu /opt/amazon /opt/aws/neuron "
    "/opt/cuda /dev/char /etc/ucx /etc/openmpi ~/.nccl.conf"
)
"""All of it is read-only. That does not keep a server from using a device or a socket."""
OTHER_CARDS = "/dev/dri /dev/kfd /dev/dxg /dev/accel* /dev/neuron* /dev/tenstorrent /dev/davinci* /dev/vfio"
"""Where the agent cannot tell a start's own cards from the rest, one that has any sees all of these."""
MPS = "/tmp/nvidia-mps /dev/shm/cuda.shm.*"
"""A client of NVIDIA's Multi-Process Service writes to these."""
SYSTEM_FOLDERS = (
    "/ /boot /dev /etc /home /media /mnt /opt /run /srv /tmp /var "
    "/etc/default /etc/pki /etc/pki/tls /etc/ssh /etc/ssl /etc/weightline "
    "/run/containerd /run/credentials /run/docker /run/lock /run/systemd /run/user "
    "/var/backups /var/cache /var/lib /var/local /var/log /var/mail /var/opt /var/spool /var/tmp"
)
"""Many programs keep their files in these, so only `expose` shows one whole."""
FETCHED = (
    "~/.cache/huggingface/hub/models--* ~/.cache/huggingface/hub/datasets--* "
    "~/.cache/torch/hub/checkpoints/* ~/.cache/llama.cpp/* ~/nltk_data/*/* "
    "~/.local/share/uv/python/cpython-*"
)
"""All that a server sees of the caches in HOME. It can add to them only in its private HOME."""
KERNELS = (
    ".triton .nv .cache/vllm .cache/sglang .cache/flashinfer .cache/torch_extensions .cache/torch/kernels"
)
"""Where HOME has one of these, a server gets a lasting one of its own, in its cache folder."""
MIXED = ".cache .cache/huggingface .cargo .config .local .local/share .local/share/uv .local/state"
"""In HOME. Many programs keep their keys in these, so only `expose` shows one whole."""
MODELS_CODE = ".cache/huggingface/modules"
"""In HOME. A model's own code is copied there under its folder's name, so it is not shared unasked."""
CODE_FOLDERS = ("bin", "sbin", "condabin", "libexec", "lib", "lib64")
"""The parts of an installation that are read-only."""
CODE_VARIABLES = "PATH LD_LIBRARY_PATH PYTHONPATH NODE_PATH PERL5LIB RUBYLIB CLASSPATH"
"""The folders that these list are read-only."""
INSTALLED = "lib lib64 libexec include share"
"""What a program gets beside its `bin`, where the rest of that folder may hold keys."""
HOME_CACHES = ".cache .cache/huggingface .cache/huggingface/hub .cache/torch .triton .nv .config .local"
"""Libraries fail if they cannot write in these, so each that is not shown is private, wherever it leads."""
LINKS = ("/var/run", "/etc/mtab")
"""These are kept as links, and show nothing by themselves. Docker's and NVIDIA's clients look in /var/run."""
SYSTEM_PREFIXES = ("/usr", "/usr/local", "~/.local")
"""The system's Python finds its packages under all of these."""

DAEMON_SOCKETS = "/run/docker.sock /run/containerd /run/podman /run/user/*/docker.sock /run/user/*/podman"
DAEMON_CLIENTS = (
    f"{DAEMON_SOCKETS} /run/containers /run/dbus /run/systemd /run/cdi "
    "/etc/docker /etc/containers /etc/nerdctl /etc/cni /etc/cdi "
    "/etc/subuid /etc/subgid /var/lib/containers /var/lib/nerdctl ~/.docker ~/.config/containers"
)
"""Seen only by a runtime that has a `daemon`."""
LOGIN_SCRIPTS = "/etc/profile.d/*.sh ~/.bash_profile ~/.bash_login ~/.profile ~/.bashrc"
"""Seen by a login shell, which is how conda and modules are often set up."""
CONTAINER_CLIENTS = ("docker", "podman", "nerdctl")
