// GET /v1/audit: the audit log, newest entry first.
#include <absl/strings/escaping.h>

#include "control_plane/api/authorization.h"
#include "control_plane/api/fields/timestamp.h"
#include "control_plane/api/resource_listing.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;

constexpr std::size_t max_step_entry_count = 1024;
constexpr std::size_t max_step_item_count = 64;

// The key of an AuditRecord in the upper half, and the index of an entry in the lower.
using AuditPosition = std::uint64_t;

Json describe_entry(const proto::AuditEntry& entry, const Principal& reader) {
  const bool shows_token =
      !entry.token_name().empty() && (reader.is_operator() || !entry.is_operator());
  const auto error_code = static_cast<ErrorCode>(entry.error_code());
  Json json;
  json["time"] = format_timestamp(entry.unix_milliseconds());
  json["role"] = entry.is_operator() ? "operator" : "tenant";
  json["token"] = make_nullable(shows_token, entry.token_name());
  json["tenant"] = make_nullable(!entry.tenant().empty(), entry.tenant());
  json["operation"] = entry.operation();
  json["resource"] = make_nullable(!entry.resource().empty(), entry.resource());
  json["details"] = make_nullable(!entry.details().empty(), entry.details());
  json["outcome"] = entry.error_code() == 0 ? "ok" : get_error_code_name(error_code);
  return json;
}

class AuditPageBuilder {
 public:
  explicit AuditPageBuilder(ApiCall& call)
      : call_(call.shared_from_this()),
        context_(call.backend.context),
        limit_(read_page_limit(call.query)),
        tenant_(call.query.read_optional("tenant", parse_resource_name)
                    .value_or(call.principal.tenant)),
        operation_(call.query.read_optional("operation", parse_string)),
        resource_(call.query.read_optional("resource", parse_string)),
        position_(
            call.query
                .read_optional("page_token",
                               [this](std::string_view text) { return parse_page_token(text); })
                .value_or(std::numeric_limits<AuditPosition>::max())) {
    if (const auto* reader = context_.state.tenants.find_record(call.principal.tenant)) {
      reader_uid_ = reader->uid();
    }
  }

  [[nodiscard]] const std::string& get_tenant() const { return tenant_; }

  // Returns false once it has responded.
  bool run_step() {
    const auto& records = context_.state.audit_log.get_entries();
    const std::size_t end_item_count = item_count_ + max_step_item_count;
    std::size_t entry_count = 0;
    for (auto record = std::make_reverse_iterator(
             records.upper_bound(static_cast<std::uint32_t>(position_ >> 32U)));
         record != records.rend(); ++record) {
      const auto& entries = record->second.record.entries();
      for (int index = entries.size() - 1; index >= 0; --index) {
        const AuditPosition position = AuditPosition{record->first} << 32U | index;
        if (position > position_) continue;
        position_ = position;
        if (++entry_count > max_step_entry_count || item_count_ == end_item_count) return true;
        if (!visit_entry(entries[index])) return false;
      }
    }
    send_page(nullptr);
    return false;
  }

 private:
  // Returns false if the entry ends the page.
  bool visit_entry(const proto::AuditEntry& entry) {
    if (!tenant_.empty() && entry.tenant() != tenant_) return true;
    if (!call_->principal.is_operator() && entry.tenant_uid() != reader_uid_) return true;
    if ((operation_ && !equals_ignoring_case(entry.operation(), *operation_)) ||
        (resource_ && !equals_ignoring_case(entry.resource(), *resource_))) {
      return true;
    }
    if (item_count_ == limit_) {
      send_page(format_page_token());
      return false;
    }
    if (item_count_++ > 0) items_ += ',';
    items_ += serialize_json(describe_entry(entry, call_->principal));
    return true;
  }

  void send_page(const Json& next_page_token) {
    call_->send_response(make_page_response(items_, next_page_token));
  }

  // A position is encrypted, because it counts the changes of all tenants.
  [[nodiscard]] std::string format_page_token() const {
    std::array<std::uint8_t, sizeof(AuditPosition)> bytes{};
    write_big_endian(bytes.data(), position_);
    return absl::WebSafeBase64Escape(
        context_.master_key.encrypt_secret(get_token_context(), bytes, context_.random));
  }

  [[nodiscard]] Expected<AuditPosition> parse_page_token(std::string_view text) const {
    std::string encrypted;
    absl::WebSafeBase64Unescape(std::string(text), &encrypted);
    const auto bytes = context_.master_key.decrypt_secret(get_token_context(), encrypted);
    if (!bytes) {
      return make_error(ErrorCode::invalid_argument, "expected a next_page_token of this list");
    }
    return read_big_endian<AuditPosition>(bytes->data());
  }

  [[nodiscard]] std::string get_token_context() const {
    return "audit-page/" + call_->principal.token_digest;
  }

  std::shared_ptr<ApiCall> call_;
  const ControllerContext& context_;
  std::size_t limit_;
  std::string tenant_;
  std::optional<std::string> operation_;
  std::optional<std::string> resource_;
  AuditPosition position_;                   // Of the next entry to visit.
  std::optional<std::uint64_t> reader_uid_;  // Earlier tenants of its name had others.
  std::size_t item_count_ = 0;
  std::string items_;
};

Expected<void> list_audit_entries(ApiCall& call) {
  const auto builder = std::make_shared<AuditPageBuilder>(call);
  RETURN_IF_ERROR(call.finish_reading());
  RETURN_IF_ERROR(check_access(call.principal, OperationAccess::tenant, builder->get_tenant()));
  call.backend.add_job([builder] { return builder->run_step(); });
  return {};
}

}  // namespace

ApiOperation make_audit_operation() {
  using enum FieldFlag;
  constexpr FieldType text = FieldType::text;
  const FieldSpecs entry{
      {"time", text, "When a controller received the request, in RFC 3339 form"},
      {"role", text, "operator or tenant"},
      {"token", text, "The token's name. A tenant does not see an operator's", nullable},
      {"tenant", text, "The tenant that can see the entry", nullable},
      {"operation", text, "An operationId of this document"},
      {"resource", text, "The resource's name, as TENANT/NAME if it is in a tenant", nullable},
      {"details", text, "The changed fields or the nodes", nullable},
      {"outcome", text, "ok, or the code of the error"}};
  return {.id = "list_audit_entries",
          .method = "GET",
          .path = "/v1/audit",
          .summary = "List the audit log, newest entry first",
          .access = OperationAccess::tenant,
          .handler = list_audit_entries,
          .query = make_page_parameters(
              {{"tenant", text, "Only the entries of this tenant", none, "NAME"},
               {"operation", text, "Only this operation, such as update_tunnel", none, "NAME"},
               {"resource", text, "Only this resource, such as acme/office", none, "NAME"}}),
          .result = make_page_spec(make_schema_spec("AuditEntry", entry))};
}

}  // namespace ipsecgw
