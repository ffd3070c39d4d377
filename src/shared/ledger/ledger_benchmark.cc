// The CPU time of one round at the owner and its three witnesses, without the kernel.
#include <benchmark/benchmark.h>

#include "shared/ledger/testing/ledger_pool.h"

namespace ipsecgw {
namespace {

void commit_round(benchmark::State& state) {
  constexpr std::size_t sa_count = 2000;
  LedgerPool pool;
  pool.owner.modify_replicator().set_witness_plan(pool.make_plan(pool.make_set(1, {0, 1, 2})));
  std::vector<SaEntryHandle> handles;
  for (SaId sa_id = 1; sa_id <= sa_count; ++sa_id) {
    handles.push_back(pool.owner.modify_replicator().open_sa_entry(test_tenure, sa_id));
  }
  std::uint64_t mark = 0;
  for ([[maybe_unused]] auto iteration : state) {
    LedgerReplicator& replicator = pool.owner.modify_replicator();
    for (std::int64_t count = 0; count < state.range(0); ++count) {
      ++mark;
      replicator.raise_inbound_mark(handles[mark * 997 % sa_count], mark, {});
    }
    IPSECGW_CHECK(pool.wait_for_commit(1s), "mark={} did not commit", mark);
  }
}
BENCHMARK(commit_round)->ArgName("changed_entries")->Arg(1)->Arg(40)->Arg(200)->Arg(2000);

}  // namespace
}  // namespace ipsecgw
