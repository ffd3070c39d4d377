// ipsec-mb's job API, for the source files of this directory.
#pragma once

#include <intel-ipsec-mb.h>

namespace ipsecgw::crypto {

// Returns the calling thread's manager. It holds jobs only between submit_job() and flush_jobs().
[[nodiscard]] IMB_MGR* get_job_manager();

// Submits the job that IMB_GET_NEXT_JOB returned. Its buffers must stay valid until flush_jobs().
void submit_job(IMB_MGR* manager);
// Completes every submitted job.
void flush_jobs(IMB_MGR* manager);

}  // namespace ipsecgw::crypto
