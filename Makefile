# All that a Debian machine with Rust needs. Missing packages are installed, or named.

.PHONY: audit bench build cases deb demo fuzz guest image scale test

# The outside check, as root. PARTS names some of its parts; all of them take about 25 minutes.
audit:
	@scripts/need.sh audit
	@$(MAKE) --no-print-directory build
	testing/audit/run $(PARTS)

# Rewrites docs/performance.md, which says what SETS and MINUTES can be. All of it takes about four hours.
bench:
	@scripts/need.sh bench
	@$(MAKE) --no-print-directory build
	scripts/bench/measure.py $(SETS) $(if $(MINUTES),--minutes $(MINUTES))

build:
	cargo build --release --locked -p stratus -p stratus-lab

# The bugs' cases on real processes, as root. CASES names some of them; testing/cases/README.md has more.
cases:
	@scripts/need.sh cases
	@$(MAKE) --no-print-directory build
	cargo build --locked -p stratus --features planted
	testing/cases/run $(CASES)

# A small cluster with peers loses a node under load, and no peer notices.
demo:
	@scripts/need.sh demo
	@$(MAKE) --no-print-directory build
	STRATUS_LAB_PAGE=$${STRATUS_LAB_PAGE:-0} target/release/stratus-lab run scenarios/demo.toml

deb: build
	packaging/debian/build.sh

# Every fuzz target, side by side.
SECONDS ?= 120
fuzz:
	@scripts/need.sh fuzz
	scripts/fuzz.sh $(SECONDS)

# TCP-AO against Linux in QEMU, as root. The first run builds a kernel and GoBGP, in about 15 processor minutes.
guest:
	@scripts/need.sh guest
	@$(MAKE) --no-print-directory build
	mkdir -p target/guest
	testing/guest/kernel.sh target/guest/bzImage
	for it in gobgp gobgpd; do GOBIN=$(CURDIR)/target/guest go install github.com/osrg/gobgp/v4/cmd/$$it@v4.13.0; done
	PATH=$(CURDIR)/target/release:$$PATH:/usr/sbin:/sbin testing/guest/tcp_ao.py target/guest

# Builds the container image, and runs it under Kubernetes' control plane, as root.
image:
	@scripts/need.sh image
	testing/image/build.sh
	PATH=$$PATH:/usr/sbin:/sbin:$(CURDIR)/target/image/kubernetes/bin testing/image/check.py

# The full sizes that CI cannot run, on 32 cores, in about 11 minutes. PARTS names some; RECORD=1 renews their baseline.
scale:
	@scripts/need.sh scale
	@$(MAKE) --no-print-directory build
	@scripts/bench/scale.py $(PARTS) $(if $(RECORD),--record)

test:
	@scripts/need.sh test
	@scripts/checks/suite.py
