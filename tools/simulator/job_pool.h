// Runs independent simulations in parallel.
#pragma once

#include "shared/common/error.h"
#include "simulator/trace.h"

namespace ipsecgw::simulator {

using Job = std::function<RunResult(std::uint64_t job_index)>;
// Returns false to stop: no further job starts, and those in progress are still reported.
using ResultHandler = std::function<bool(std::uint64_t job_index, const RunResult& result)>;

// Runs job for each index below job_count in up to process_count child processes, and passes the
// results to handle_result in the caller's process, in any order. A job that ends its process, as a
// failed IPSECGW_CHECK does, has a result with a violation. The caller must have only one thread.
[[nodiscard]] Expected<void> run_jobs(std::uint64_t job_count, std::size_t process_count,
                                      const Job& job, const ResultHandler& handle_result);

}  // namespace ipsecgw::simulator
