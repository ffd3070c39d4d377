#include "control_plane/api/api_call.h"

#include "control_plane/api/authorization.h"
#include "control_plane/api/entity_tag.h"
#include "control_plane/api/fields/timestamp.h"
#include "control_plane/api/resource_json.h"
#include "control_plane/store/cluster_record.h"
#include "shared/common/proto_conversion.h"
#include "shared/crypto/hash.h"

namespace ipsecgw {
namespace {

HttpResponse make_unaudited_response() {
  return make_error_response(
      {ErrorCode::unavailable, "",
       "the response needs an entry in the audit log, and the store has not confirmed that entry"});
}

// Deletions, moves, drains and the updates that can revoke a credential remain possible.
bool needs_store_space(const proto::AdminRequest& request) {
  const auto& change = request.has_conditional() ? request.conditional().request() : request;
  return change.has_create_tenant() || change.has_create_network() || change.has_create_tunnel() ||
         change.has_create_endpoint() || change.has_create_user() || change.has_create_token() ||
         change.has_update_network() || !change.change_routes().added_routes().empty();
}

}  // namespace

ApiBackend::ApiBackend(ControllerContext& context, AdminClient& admin_client)
    : context(context),
      admin_client(admin_client),
      request_id_key(derive_permanent_key(context.state.cluster.find_record(""), context.master_key,
                                          "api-request-id")),
      entity_tag_key(derive_permanent_key(context.state.cluster.find_record(""), context.master_key,
                                          "api-entity-tag")),
      cluster_reporter(context.loop, context.state, admin_client.get_liveness(),
                       admin_client.get_frontend_usage(), admin_client.get_edge_monitor(),
                       context.configured_controller_count),
      move_waiter(context),
      work_queue(context.loop) {}

void ApiBackend::add_job(std::function<bool()> run_step) {
  work_queue.post_task([this, run_step = std::move(run_step)]() mutable {
    if (run_step()) add_job(std::move(run_step));
  });
}

ApiCall::ApiCall(ApiBackend& backend, HttpRequest request, Responder responder)
    : backend(backend), request(std::move(request)), responder_(std::move(responder)) {}

void ApiCall::send_response(HttpResponse response) {
  if (unstored_audit_entries_.empty()) return responder_(std::move(response));
  if (!is_store_available) return responder_(make_unaudited_response());
  struct PendingResponse {
    HttpResponse response;
    std::size_t entry_count = 0;
  };
  const auto pending = std::make_shared<PendingResponse>(
      PendingResponse{std::move(response), unstored_audit_entries_.size()});
  const auto handle_outcome = [call = shared_from_this(), pending](const Expected<void>& outcome) {
    if (!outcome) pending->response = make_unaudited_response();
    if (--pending->entry_count == 0) call->responder_(std::move(pending->response));
  };
  for (proto::AuditEntry& entry : std::exchange(unstored_audit_entries_, {})) {
    store_audit_entry(std::move(entry), handle_outcome);
  }
}

Expected<void> ApiCall::finish_reading() {
  RETURN_IF_ERROR(query.finish_reading());
  return body.finish_reading();
}

Expected<void> ApiCall::send_json(const nlohmann::json& result) {
  RETURN_IF_ERROR(finish_reading());
  send_response(make_json_response(operation->success_status, result));
  return {};
}

Expected<void> ApiCall::send_resource() {
  RETURN_IF_ERROR(finish_reading());
  ASSIGN_OR_RETURN(const RecordMessage* record, find_record());
  HttpResponse response = describe_record(*record);
  if (matches_entity_tag(request.if_none_match, response.entity_tag)) {
    response.status = HttpStatus::not_modified;
  }
  send_response(std::move(response));
  return {};
}

Expected<void> ApiCall::send_changed_resource() {
  const Expected<const RecordMessage*> record = find_record();
  if (!record) {
    send_response({HttpStatus::no_content});
    return {};
  }
  if (!creation_results.empty()) {
    RETURN_IF_ERROR(resource_type->check_creation_results(**record, creation_results));
  }
  HttpResponse response = describe_record(**record);
  if (request.method == "PATCH") response.rewritten_byte_count = (*record)->ByteSizeLong();
  send_response(std::move(response));
  return {};
}

HttpResponse ApiCall::describe_record(const RecordMessage& record) const {
  ResourceFormatter formatter(*resource_type, select_visible_fields(*resource_type, principal),
                              backend.context);
  nlohmann::json& result = formatter.describe_resource(resource, record);
  result.update(creation_results);
  HttpResponse response = make_json_response(operation->success_status, result);
  response.entity_tag = make_entity_tag(backend.entity_tag_key, record, response.body);
  return response;
}

bool ApiCall::is_applied_repeat(std::size_t change_index) {
  return !request.idempotency_key.empty() &&
         backend.admin_client.is_request_applied(get_request_id(change_index));
}

void ApiCall::send_error(const Error& error) {
  unstored_audit_entries_.clear();
  // The scheduler stores the entry of a change that it refuses.
  if (error.code == ErrorCode::permission_denied && !has_submitted_change_) {
    record_denial(make_audit_entry(error.field));
  }
  const bool is_precondition_failure = error.code == ErrorCode::aborted && has_precondition();
  send_response(is_precondition_failure
                    ? make_error_response(HttpStatus::precondition_failed, error)
                    : make_error_response(error));
}

void ApiCall::record_denial(proto::AuditEntry entry) {
  entry.set_tenant(principal.tenant);
  entry.set_error_code(static_cast<std::uint32_t>(ErrorCode::permission_denied));
  unstored_audit_entries_.push_back(std::move(entry));
}

void ApiCall::record_secret_read(proto::AuditEntry entry) {
  unstored_audit_entries_.push_back(std::move(entry));
}

void ApiCall::store_audit_entry(proto::AuditEntry entry, AdminClient::Callback callback) {
  proto::AdminRequest change;
  *change.mutable_request_id() = to_proto(RequestId::generate(backend.context.random));
  change.set_record_audit_entry(true);
  *change.mutable_audit_entry() = std::move(entry);
  backend.admin_client.submit_request(std::move(change),
                                      backend.scope.bind_callback(std::move(callback)));
}

AdminClient::Callback ApiCall::bind_continuation(OperationHandler handler) {
  return [call = shared_from_this(), handler = std::move(handler)](const Expected<void>& outcome) {
    const Expected<void> result = outcome ? handler(*call) : outcome;
    if (!result) call->send_error(result.error());
  };
}

Expected<void> ApiCall::submit_change(proto::AdminRequest change, OperationHandler on_success) {
  RETURN_IF_ERROR(finish_reading());
  RETURN_IF_ERROR(check_store_available());
  if (!change.has_audit_entry()) *change.mutable_audit_entry() = make_audit_entry("");
  has_submitted_change_ = true;
  submit_numbered_change(std::move(change), 0, bind_continuation(std::move(on_success)));
  return {};
}

void ApiCall::submit_numbered_change(proto::AdminRequest change, std::size_t change_index,
                                     AdminClient::Callback callback) {
  *change.mutable_request_id() = to_proto(get_request_id(change_index));
  auto report_outcome = [call = shared_from_this(),
                         callback = std::move(callback)](const Expected<void>& outcome) {
    callback(outcome ? outcome : make_unexpected(redact_error(call->principal, outcome.error())));
  };
  if (needs_store_space(change) && backend.is_store_nearly_full() &&
      !is_applied_repeat(change_index)) {
    return backend.context.loop.post_task(backend.scope.bind_callback([report_outcome] {
      report_outcome(
          make_error(ErrorCode::unavailable,
                     "this attempt changed nothing, because the store is full except for "
                     "its reserve for tunnels; run `ipsecgw store repair`"));
    }));
  }
  backend.admin_client.submit_request(std::move(change),
                                      backend.scope.bind_callback(std::move(report_outcome)));
}

Expected<void> ApiCall::check_store_available() const {
  if (is_store_available) return {};
  const std::string cause =
      principal.is_operator() ? backend.context.store.get_diagnosis().cause : "";
  return make_error(ErrorCode::unavailable, "the store does not answer, so {}{}",
                    request.method == "GET" ? "this request must be repeated later"
                                            : "this attempt changed nothing",
                    cause.empty() ? "" : "; " + cause);
}

SecretBytes ApiCall::derive_request_secret(std::size_t change_index) {
  return crypto::compute_hmac(crypto::HashAlgorithm::sha256,
                              backend.context.master_key.derive_key("api-request-secret"),
                              {get_request_digest(), as_byte_span(std::to_string(change_index))});
}

proto::AuditEntry ApiCall::make_audit_entry(std::string details) const {
  proto::AuditEntry entry;
  entry.set_unix_milliseconds(to_unix_milliseconds(backend.context.loop.get_wall_time()));
  entry.set_token_name(principal.token_name);
  entry.set_is_operator(principal.is_operator());
  entry.set_tenant(resource.tenant);
  entry.set_operation(operation->id);
  if (resource_type != nullptr) entry.set_resource(format_resource_name(resource));
  entry.set_details(std::move(details));
  return entry;
}

// The digest covers the token and the whole request, so a key that is reused for another change, or
// by another principal, never returns the first one's outcome. It is keyed, because its first half
// is stored and the body may contain a PSK. Stored request IDs come from it, so its input never
// changes.
const SecretBytes& ApiCall::get_request_digest() {
  if (!request_digest_.empty()) return request_digest_;
  const std::string key = request.idempotency_key.empty()
                              ? RequestId::generate(backend.context.random).to_string()
                              : request.idempotency_key;
  const std::string header = fmt::format("{}{} {}\n{}\n{}", principal.token_digest, request.method,
                                         request.target, key, request.if_match);
  request_digest_ = crypto::compute_hmac(crypto::HashAlgorithm::sha256, backend.request_id_key,
                                         {as_byte_span(header), as_byte_span(request.body)});
  return request_digest_;
}

RequestId ApiCall::get_request_id(std::size_t change_index) {
  const std::uint8_t* digest = get_request_digest().data();
  return {read_big_endian<std::uint64_t>(digest),
          read_big_endian<std::uint64_t>(digest + sizeof(std::uint64_t)) + change_index};
}

}  // namespace ipsecgw
