# Debian's interpreter, which has the python3-* packages of packages.txt.
PYTHON := /usr/bin/python3
AS_ROOT := $(if $(filter 0,$(shell id -u)),,sudo)
FORMATTED_FILES = $(shell find proto scripts src tools -name '*.cc' -o -name '*.h' -o -name '*.proto')
GUEST_IMAGE := build/guest/initramfs.cpio
# Where scripts/build-third-party.sh puts its results. Checkouts may share it.
export IPSECGW_THIRD_PARTY ?= $(CURDIR)/build/third_party
PREFIX := /usr/local
RELEASE_0_4_0 := 099c18dc31b11c8510dab038070c89912a378170
RELEASE_0_5_0 := 957c6c65ab1f1df55a75c7e26705aaa71e35f1da
FUZZ_SECONDS := 600
SIMULATOR := build/release/bin/ipsecgw-sim
TIDY_PLUGIN := build/skip_system_headers.so
STEP_DURATIONS := build/test-durations.txt
DATA_PATH_OPTION := $(if $(DATA_PATH),--data-path=$(DATA_PATH))
# The stores of the tests are in memory, because a busy disk stalls etcd for seconds.
PYTEST := $(AS_ROOT) env PYTEST_DEBUG_TEMPROOT=/dev/shm \
  IPSECGW_THIRD_PARTY=$(IPSECGW_THIRD_PARTY) $(PYTHON) -B -m pytest \
  --numprocesses $$(($$(nproc) / 2)) --dist loadgroup

.PHONY: build demo test test-packages lint unit-test end-to-end-test fuzz format clean
.PHONY: simulator simulation-test simulation-full simulation-mutants pin-mutants
.PHONY: acceptance audit bench bench-build interop interop-build
.PHONY: installable-files install package previous-release
.PHONY: quick-lint clang-tidy release-build release-test asan-build asan-test end-to-end-build
.PHONY: asan-long-test tsan-build guest-image openssl strongswan
ifndef ALLOW_PARALLEL
.NOTPARALLEL:
endif

build:
	scripts/install-packages.sh build
	cmake --preset release
	cmake --build --preset release --target ipsecgw ipsecgw-load

demo: build
	build/release/bin/ipsecgw-load demo

installable-files: build
	cmake --build --preset release --target manual

install: installable-files
	cmake --install build/release --component programs --strip --prefix $(PREFIX)

package: openssl installable-files
	scripts/install-packages.sh package
	rm -rf build/package
	cpack --config build/release/CPackConfig.cmake -B build/package

# The steps that only need CPU time run at once. The end-to-end tests then have the machine alone,
# apart from the one core of the long unit tests.
test:
	scripts/install-packages.sh build test package interop
	@mkdir -p build && rm -f $(STEP_DURATIONS)
	@$(MAKE) --jobs ALLOW_PARALLEL=1 $(PARALLEL_CHAINS) \
	  && $(MAKE) --jobs ALLOW_PARALLEL=1 $(FINAL_CHAINS); \
	  status=$$?; cat $(STEP_DURATIONS); exit $$status

# Each chain is a series of steps that share a build directory.
PARALLEL_CHAINS := release-chain asan-chain tsan-chain third-party-chain
FINAL_CHAINS := end-to-end-chain long-test-chain
.PHONY: $(PARALLEL_CHAINS) $(FINAL_CHAINS)

release-chain:
	@$(MAKE) ALLOW_PARALLEL= $(addprefix step-,release-build package simulation-mutants \
	  simulation-test clang-tidy release-test)

asan-chain:
	@$(MAKE) ALLOW_PARALLEL= step-asan-build step-asan-test

tsan-chain:
	@$(MAKE) ALLOW_PARALLEL= step-quick-lint step-tsan-build step-guest-image

third-party-chain:
	@$(MAKE) ALLOW_PARALLEL= step-openssl step-strongswan

end-to-end-chain:
	@$(MAKE) ALLOW_PARALLEL= step-end-to-end-test

long-test-chain:
	@$(MAKE) ALLOW_PARALLEL= step-asan-long-test

# `make build` only warns if it cannot have an OpenSSL with ML-KEM.
openssl:
	scripts/install-packages.sh build
	pkgconf --atleast-version=3.5 libcrypto || scripts/build-third-party.sh openssl

strongswan: test-packages
	scripts/build-third-party.sh strongswan

# Makes one target, and prints its duration.
step-%:
	@start_time=$$(date +%s); $(MAKE) $* && result=passed || result=FAILED; \
	  printf 'Step %-20s %s in %4d s\n' $* $$result $$(($$(date +%s) - start_time)) \
	  | tee --append $(STEP_DURATIONS); [ $$result = passed ]

test-packages:
	scripts/install-packages.sh build test

lint: quick-lint clang-tidy

quick-lint: test-packages
	@clang-format --dry-run --Werror $(FORMATTED_FILES)
	shellcheck .ci/run scripts/*.sh deploy/*/*.sh packaging/*.sh packaging/debian/p*
	$(PYTHON) -m flake8
	$(PYTHON) -m mypy
	NODE_PATH=/usr/share/nodejs eslint src/control_plane/dashboard/static
	tsc --project src/control_plane/dashboard

clang-tidy: test-packages build $(TIDY_PLUGIN)
	grep -oP '"file": "\K.*(?<!\.pb)\.cc' build/release/compile_commands.json | sort -u \
	  | xargs --max-args=1 --max-procs=$$(nproc) clang-tidy -quiet --config-file=.clang-tidy \
	  -p build/release -load=$(CURDIR)/$(TIDY_PLUGIN) -checks='ipsecgw-*' > build/clang-tidy.log 2>&1 \
	  || { grep -vE 'warnings? generated' build/clang-tidy.log; exit 1; }

$(TIDY_PLUGIN): scripts/skip_system_headers.cc
	clang++ -std=c++17 -shared -fPIC -isystem $$(llvm-config-14 --includedir) $< -o $@

unit-test: release-test asan-test asan-long-test

release-build: test-packages
	cmake --preset release
	cmake --build --preset release

asan-build: test-packages
	cmake --preset asan
	cmake --build --preset asan

# The tests of the direct path load BPF programs, which needs root.
release-test: release-build
	$(AS_ROOT) ctest --preset release --parallel $$(nproc)

asan-test: asan-build
	$(AS_ROOT) ctest --preset asan --parallel $$(nproc) --label-exclude long

asan-long-test: asan-build
	$(AS_ROOT) ctest --preset asan --label-regex long

simulator: test-packages build
	cmake --build --preset release --target ipsecgw-sim

# The comparison shows that a seed gives the same trace in a process with other addresses and hash
# salts, and after other seeds.
simulation-test: simulator
	$(SIMULATOR) seeds --count 10800
	$(SIMULATOR) seeds --count 100 --jobs 2 > build/simulation-summary.txt
	$(SIMULATOR) seeds --count 100 --jobs 5 | diff build/simulation-summary.txt -
	$(SIMULATOR) laptops --count 320
	$(SIMULATOR) interleavings --stride 7
	$(SIMULATOR) takeovers
	$(SIMULATOR) single-faults

simulation-full: simulator
	$(SIMULATOR) seeds --count 360000
	$(SIMULATOR) laptops --count 10000
	$(SIMULATOR) interleavings
	$(SIMULATOR) takeovers
	$(SIMULATOR) single-faults --count 43000

simulation-mutants: simulator
	$(PYTHON) -B scripts/check_mutants.py

pin-mutants: simulator
	$(PYTHON) -B scripts/check_mutants.py --pin

previous-release: build
	scripts/build-commit.sh 0.4.0 $(RELEASE_0_4_0) ipsecgw ipsecgw-load
	scripts/build-commit.sh previous $(RELEASE_0_5_0) ipsecgw ipsecgw-load

tsan-build: test-packages
	cmake --preset tsan
	cmake --build --preset tsan --target ipsecgw

end-to-end-build: package interop-build tsan-build

# Some tests create network namespaces and TUN devices, which needs root.
end-to-end-test: end-to-end-build
	$(PYTEST) -m "not exclusive and not acceptance"
	$(PYTEST) -m "exclusive and not acceptance" --numprocesses 0

interop-build: test-packages openssl build guest-image strongswan

guest-image: $(GUEST_IMAGE)
	scripts/install-packages.sh interop

$(GUEST_IMAGE): scripts/build-guest-image.sh scripts/guest-init.sh
	scripts/install-packages.sh test interop
	$(AS_ROOT) apt-get update
	scripts/build-guest-image.sh $(@D)

# A subset of unit-test and end-to-end-test.
interop: interop-build
	cmake --build --preset release --target simulator_test
	build/release/bin/simulator_test --gtest_filter='*FieldCase*'
	$(PYTEST) -m "interop and not acceptance"

# Scenarios and the audit need only the two programs.
acceptance: test-packages build \
  $(if $(findstring test_,$(or $(SCENARIOS),test_)),end-to-end-build previous-release bench-build)
	cd tests && $(AS_ROOT) $(PYTHON) -B -m acceptance $(SCENARIOS) $(DATA_PATH_OPTION)

audit: test-packages build
	cd tests && for faults in $(or $(FAULTS),processes outages); do \
	  $(AS_ROOT) $(PYTHON) -B -m audit local --faults $$faults $(if $(SEED),--seed $(SEED)) \
	    $(if $(DATA_PATH),-- $(DATA_PATH_OPTION)) || exit; \
	done

bench-build: build
	scripts/install-packages.sh test bench
	cmake --build --preset release \
	  --target ipsecgw-bench esp_benchmark node_benchmark

bench: bench-build
	$(AS_ROOT) scripts/bench.sh --runs 3 --bypass-runs 5 --summary build/bench/summary.json

fuzz: test-packages
	cmake --preset fuzz
	cmake --build --preset fuzz --target fuzzers
	scripts/run-fuzzers.sh $(FUZZ_SECONDS)

format:
	@clang-format -i $(FORMATTED_FILES)

clean:
	rm -rf build
