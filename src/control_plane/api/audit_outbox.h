#pragma once

#include <deque>

#include "control_plane/scheduler/admin_client.h"

namespace ipsecgw {

// Stores the audit entries of calls that change nothing. Such a call does not wait for its entry,
// and can succeed while the store or the scheduler is unavailable.
class AuditOutbox {
 public:
  // Of each tenant's tokens, and of the operators' together. Further entries are only logged.
  static constexpr std::size_t max_backlog_size = 1000;

  // Both arguments must outlive this object.
  AuditOutbox(ControllerContext& context, AdminClient& admin_client);

  void add_entry(proto::AuditEntry entry);

 private:
  void defer_request(const proto::AdminRequest& request);
  void retry_request(const std::string& backlog_key);

  ControllerContext& context_;
  AdminClient& admin_client_;
  // By the token's tenant, which is empty for operators. Only the first request of each is retried.
  std::map<std::string, std::deque<proto::AdminRequest>> backlogs_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
