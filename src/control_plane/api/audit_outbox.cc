#include "control_plane/api/audit_outbox.h"

#include "shared/common/log.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// A full store refuses a request at once.
constexpr Duration retry_delay = 1s;

}  // namespace

AuditOutbox::AuditOutbox(ControllerContext& context, AdminClient& admin_client)
    : context_(context), admin_client_(admin_client) {}

void AuditOutbox::add_entry(proto::AuditEntry entry) {
  proto::AdminRequest request;
  *request.mutable_request_id() = to_proto(RequestId::generate(context_.random));
  request.set_record_audit_entry(true);
  *request.mutable_audit_entry() = std::move(entry);
  auto handle_outcome = [this, request](const Expected<void>& outcome) {
    if (!outcome) defer_request(request);
  };
  admin_client_.submit_request(std::move(request), scope_.bind_callback(std::move(handle_outcome)));
}

void AuditOutbox::defer_request(const proto::AdminRequest& request) {
  const proto::AuditEntry& entry = request.audit_entry();
  // The backlog does not survive this process.
  log_warning("an audit entry is not stored yet: {entry}", entry.ShortDebugString());
  const std::string backlog_key = entry.is_operator() ? "" : entry.tenant();
  const auto [backlog, is_new] = backlogs_.try_emplace(backlog_key);
  if (backlog->second.size() < max_backlog_size) backlog->second.push_back(request);
  if (is_new) retry_request(backlog_key);
}

// The request keeps its request_id, so an attempt that was applied late is not stored twice.
void AuditOutbox::retry_request(const std::string& backlog_key) {
  auto handle_outcome = [this, backlog_key](const Expected<void>& outcome) {
    if (!outcome && outcome.error().code == ErrorCode::unavailable) {
      context_.loop.post_delayed_task(
          retry_delay, scope_.bind_callback([this, backlog_key] { retry_request(backlog_key); }));
      return;
    }
    std::deque<proto::AdminRequest>& backlog = backlogs_.at(backlog_key);
    backlog.pop_front();
    if (backlog.empty()) {
      backlogs_.erase(backlog_key);
    } else {
      retry_request(backlog_key);
    }
  };
  admin_client_.submit_request(backlogs_.at(backlog_key).front(),
                               scope_.bind_callback(std::move(handle_outcome)));
}

}  // namespace ipsecgw
