#include "shared/crypto/job_manager.h"

#include <memory>

#include "shared/common/error.h"

namespace ipsecgw::crypto {
namespace {

using ManagerPointer = std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)>;

ManagerPointer create_manager() {
  ManagerPointer manager(alloc_mb_mgr(0), free_mb_mgr);
  IPSECGW_CHECK(manager, "alloc_mb_mgr failed");
  IMB_ARCH architecture = IMB_ARCH_NONE;
  init_mb_mgr_auto(manager.get(), &architecture);
  IPSECGW_CHECK(architecture != IMB_ARCH_NONE, "ipsec-mb does not support this CPU");
  return manager;
}

// Returns whether there is a job. One that ipsec-mb refused would leave plaintext in its output.
bool check_returned_job(const IMB_JOB* job) {
  if (job == nullptr) return false;
  IPSECGW_CHECK(job->status == IMB_STATUS_COMPLETED, "ipsec-mb returned a job with status={}",
                static_cast<int>(job->status));
  return true;
}

}  // namespace

IMB_MGR* get_job_manager() {
  thread_local const ManagerPointer manager = create_manager();
  return manager.get();
}

void submit_job(IMB_MGR* manager) { check_returned_job(IMB_SUBMIT_JOB(manager)); }

void flush_jobs(IMB_MGR* manager) {
  while (check_returned_job(IMB_FLUSH_JOB(manager))) {
  }
}

}  // namespace ipsecgw::crypto
