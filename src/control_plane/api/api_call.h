// A request that has been authenticated, routed and authorized, as its handler sees it.
#pragma once

#include "control_plane/api/cluster_reporter.h"
#include "control_plane/api/dry_run_cache.h"
#include "control_plane/api/move_waiter.h"
#include "control_plane/api/pool_history.h"
#include "control_plane/api/resource_type.h"
#include "control_plane/api/tunnel_list_index.h"
#include "control_plane/scheduler/admin_client.h"
#include "control_plane/store/peer_address_filter.h"
#include "shared/common/low_priority_queue.h"

namespace ipsecgw {

struct HourlyUsage;

// What all calls on one controller share.
struct ApiBackend {
  // Both arguments must outlive this object.
  ApiBackend(ControllerContext& context, AdminClient& admin_client);

  // Calls run_step until it returns false. All API work runs this way, so that it never delays a
  // failover. Jobs take turns step by step, so a short request does not wait for a long one.
  void add_job(std::function<bool()> run_step);

  ControllerContext& context;
  AdminClient& admin_client;
  std::function<bool()> is_store_nearly_full = [] { return false; };
  SecretBytes request_id_key;
  SecretBytes entity_tag_key;
  ClusterReporter cluster_reporter;
  PoolHistory pool_history{context.loop, cluster_reporter};
  TunnelListIndex tunnel_list_index{context.state};
  DryRunCache dry_runs{context.loop};
  PeerAddressFilter peer_address_filter{context.state, context.peer_address_rules};
  MoveWaiter move_waiter;
  std::shared_ptr<const HourlyUsage> usage_cache;  // The hour in which the last full page ended.
  Timer usage_cache_timer{context.loop};
  LowPriorityQueue work_queue;
  CallbackScope scope;
};

// It is held by a std::shared_ptr. A handler that responds later keeps shared_from_this().
struct ApiCall : std::enable_shared_from_this<ApiCall> {
  ApiCall(ApiBackend& backend, HttpRequest request, Responder responder);

  // Waits until the store has the call's audit entries. If it does not confirm one, the status is
  // 503 instead, so no client sees a secret or a 403 that the audit log lacks.
  void send_response(HttpResponse response);

  // Returns the first error of query or body, after refusing what the handler has not read.
  [[nodiscard]] Expected<void> finish_reading();

  // Returns the record of the resource that the path names. resource_type must be set.
  template <typename Record = RecordMessage>
  [[nodiscard]] Expected<const Record*> find_record() const {
    ASSIGN_OR_RETURN(const RecordMessage* record,
                     resource_type->find_record(backend.context.state, resource));
    return static_cast<const Record*>(record);
  }

  // Fails if the call has invalid or unread input.
  [[nodiscard]] Expected<void> send_json(const nlohmann::json& result);
  // Responds with the resource that the path names, and its entity tag.
  [[nodiscard]] Expected<void> send_resource();
  // As send_resource(), for a change that has been applied. If the resource has since been deleted,
  // the status is 204.
  [[nodiscard]] Expected<void> send_changed_resource();
  // Returns the response to a read of record, which the path names.
  [[nodiscard]] HttpResponse describe_record(const RecordMessage& record) const;
  // Whether an earlier attempt with the same Idempotency-Key has applied that change.
  [[nodiscard]] bool is_applied_repeat(std::size_t change_index = 0);
  [[nodiscard]] bool has_precondition() const {
    return !request.if_match.empty() || !request.if_none_match.empty();
  }
  void send_error(const Error& error);
  // Adds entry to the audit log as a refusal with status 403.
  void record_denial(proto::AuditEntry entry);
  // Adds entry to the audit log, unless the call ends with send_error().
  void record_secret_read(proto::AuditEntry entry);
  // For an entry that is not part of a change by the scheduler.
  void store_audit_entry(proto::AuditEntry entry, AdminClient::Callback callback);

  // Returns a callback that responds with an error, or else calls handler.
  [[nodiscard]] AdminClient::Callback bind_continuation(OperationHandler handler);

  // Fails if the call has invalid or unread input. Otherwise submits change, and later either
  // responds with its error or, once the mirror shows its effect, calls on_success.
  [[nodiscard]] Expected<void> submit_change(proto::AdminRequest change,
                                             OperationHandler on_success);
  // For a call with several changes, each with its own change_index. An error that callback gets is
  // fit for the principal to see.
  void submit_numbered_change(proto::AdminRequest change, std::size_t change_index,
                              AdminClient::Callback callback);
  [[nodiscard]] Expected<void> check_store_available() const;

  // See FieldInput::request_secret.
  [[nodiscard]] SecretBytes derive_request_secret(std::size_t change_index);

  [[nodiscard]] proto::AuditEntry make_audit_entry(std::string details) const;

  ApiBackend& backend;
  HttpRequest request;
  Principal principal;
  bool is_store_available = false;
  const ApiOperation* operation = nullptr;
  const ResourceType* resource_type = nullptr;  // Null unless the operation is a resource's.
  QualifiedName resource;  // The path parameters. One that the path lacks is empty.
  FieldReader query{nlohmann::json::object()};
  FieldReader body{nlohmann::json::object()};  // An absent body is an empty object.
  nlohmann::json raw_body;
  nlohmann::json creation_results = nlohmann::json::object();  // Added by send_resource().

 private:
  // Returns 32 bytes that identify the request: the same for a repeat, and otherwise unique.
  const SecretBytes& get_request_digest();
  [[nodiscard]] RequestId get_request_id(std::size_t change_index);

  Responder responder_;
  std::vector<proto::AuditEntry> unstored_audit_entries_;
  SecretBytes request_digest_;
  bool has_submitted_change_ = false;
};

}  // namespace ipsecgw
