// POST /v1/apply: creates or updates many resources, each as its own change.
#include "control_plane/api/authorization.h"
#include "control_plane/api/rate_limiter.h"
#include "control_plane/api/resource_change.h"
#include "control_plane/api/resource_operations.h"
#include "control_plane/catalog/request_rules.h"
#include "control_plane/scheduler/dry_run.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;

// The further refusals of one request share an entry, because a dry run counts as one request when
// it is admitted.
constexpr std::size_t max_audited_denial_count = 32;

struct Declaration {
  const ResourceType* type;
  Json body;
};

Expected<std::vector<Declaration>> read_declarations(Json document) {
  if (!document.is_object()) {
    return make_error(ErrorCode::invalid_argument, "expected an object with lists of resources");
  }
  std::vector<Declaration> declarations;
  for (const ResourceType& type : get_resource_types()) {
    const auto items = document.find(type.get_collection_name());
    if (!type.is_declarative || items == document.end()) continue;
    if (!items->is_array()) {
      return make_field_error(ErrorCode::invalid_argument, items.key(), "expected a list");
    }
    for (Json& item : *items) declarations.push_back({&type, std::move(item)});
    document.erase(items);
  }
  if (!document.empty()) {
    return make_field_error(ErrorCode::invalid_argument, document.begin().key(),
                            "is not a kind of resource that apply supports");
  }
  if (declarations.size() > max_apply_resource_count) {
    return make_error(ErrorCode::invalid_argument, "expected at most {} resources, got {}",
                      max_apply_resource_count, declarations.size());
  }
  return declarations;
}

class ApplyJob : public std::enable_shared_from_this<ApplyJob> {
 public:
  // A dry run without dry_run checks only each resource's fields. is_deletion requires dry_run.
  ApplyJob(ApiCall& call, std::vector<Declaration> declarations, bool is_dry_run,
           std::shared_ptr<DryRun> dry_run, bool is_deletion)
      : call_(call.shared_from_this()),
        declarations_(std::move(declarations)),
        is_dry_run_(is_dry_run),
        dry_run_(std::move(dry_run)),
        is_deletion_(is_deletion),
        results_(declarations_.size()) {}

  void resume_job() {
    call_->backend.add_job([job = shared_from_this()] { return job->run_step(); });
  }

 private:
  // Changes may reach the scheduler in any order, so those of one type complete before the next
  // type's start.
  bool run_step() {
    if (dry_run_ && dry_run_->load_next_record()) return true;
    const bool is_at_end = next_index_ == declarations_.size();
    if (pending_count_ > 0 &&
        (is_at_end || declarations_[next_index_].type != declarations_[next_index_ - 1].type)) {
      is_suspended_ = true;
      return false;
    }
    if (is_at_end) {
      send_results();
      return false;
    }
    const std::size_t index = next_index_++;
    record_outcome(index, apply_declaration(index));
    return true;
  }

  void send_results() {
    if (denial_count_ > max_audited_denial_count) {
      call_->record_denial(call_->make_audit_entry(
          fmt::format("{} more resources", denial_count_ - max_audited_denial_count)));
    }
    Json body{{"results", std::move(results_)}};
    if (dry_run_) {
      const std::string token = RequestId::generate(call_->backend.context.random).to_string();
      call_->backend.dry_runs.add_dry_run(call_->principal.tenant, token, std::move(dry_run_));
      body["dry_run_token"] = token;
    }
    HttpResponse response = make_json_response(HttpStatus::ok, body);
    response.rewritten_byte_count = rewritten_byte_count_;
    call_->send_response(std::move(response));
  }

  Expected<void> apply_declaration(std::size_t index) {
    const ResourceType& type = *declarations_[index].type;
    FieldReader body(std::move(declarations_[index].body));
    const std::string tenant = type.scope == ResourceScope::within_tenant
                                   ? body.read_required("tenant", parse_resource_name)
                                   : "";
    const ChangeTarget target{
        *call_, type,  type.qualify_name(tenant, body.read_required("name", type.parse_name)),
        body,   index, /*is_declaration=*/true};
    RETURN_IF_ERROR(body.get_status());
    RETURN_IF_ERROR(check_access(call_->principal, OperationAccess::tenant, target.name.tenant));
    if (!declared_names_.emplace(type.noun, target.name).second) {
      return make_field_error(ErrorCode::invalid_argument, "name", "{} '{}' is declared twice",
                              type.noun, format_resource_name(target.name));
    }
    if (is_deletion_) return check_deletion(target);
    if (call_->is_applied_repeat(index)) {
      results_[index] = {{"action", "none"}, {"was_applied", true}};
      return {};
    }
    const RecordMessage* record =
        type.source.find_record(call_->backend.context.state, target.name);
    Expected<void> outcome = check_may_write(call_->principal).and_then([&] {
      return record == nullptr ? create_resource(target) : update_resource(target, *record);
    });
    if (!outcome && outcome.error().code == ErrorCode::permission_denied) {
      record_denial(target, record == nullptr ? "create" : "update", outcome.error().field);
    }
    return outcome;
  }

  void record_denial(const ChangeTarget& target, std::string_view verb, const std::string& field) {
    if (++denial_count_ > max_audited_denial_count) return;
    call_->record_denial(make_change_audit_entry(target, verb, field));
    if (is_dry_run_) rewritten_byte_count_ += RequestRateLimiter::bytes_per_request;
  }

  Expected<void> create_resource(const ChangeTarget& target) {
    RETURN_IF_ERROR(
        check_access(call_->principal, target.type.lifecycle_access, target.name.tenant));
    ASSIGN_OR_RETURN(ResourceChange change, prepare_creation(target));
    RETURN_IF_ERROR(check_fields(target, change, nullptr));
    Json& result = results_[target.change_index];
    result["action"] = "create";
    submit_change(target.change_index, std::move(change.request));
    return {};
  }

  Expected<void> check_deletion(const ChangeTarget& target) {
    Expected<proto::AdminRequest> request =
        check_access(call_->principal, target.type.lifecycle_access, target.name.tenant)
            .and_then([&] { return prepare_deletion(target); });
    if (!request && request.error().code == ErrorCode::permission_denied) {
      record_denial(target, "delete", request.error().field);
    }
    RETURN_IF_ERROR(request);
    results_[target.change_index]["action"] = "delete";
    submit_change(target.change_index, std::move(*request));
    return {};
  }

  Expected<void> update_resource(const ChangeTarget& target, const RecordMessage& record) {
    ASSIGN_OR_RETURN(ResourceChange change, prepare_update(target, record));
    Json& result = results_[target.change_index];
    result["action"] = change.changed_fields.empty() ? "none" : "update";
    if (change.changed_fields.empty()) return {};
    RETURN_IF_ERROR(check_fields(target, change, &record));
    result["changed_fields"] = change.changed_fields;
    if (!is_dry_run_) rewritten_byte_count_ += record.ByteSizeLong();
    submit_change(target.change_index, std::move(change.request));
    return {};
  }

  // In every other mode, the scheduler's model makes these checks.
  [[nodiscard]] Expected<void> check_fields(const ChangeTarget& target,
                                            const ResourceChange& change,
                                            const RecordMessage* current_record) {
    if (!is_dry_run_ || dry_run_) return {};
    results_[target.change_index]["missing_references"] = list_missing_references(target);
    return check_request_fields(change.request, current_record, call_->backend.peer_address_filter);
  }

  // A field whose name is the noun or the collection of a type refers to resources of that type.
  [[nodiscard]] Json list_missing_references(const ChangeTarget& target) const {
    Json references = Json::array();
    for (const ResourceType& type : get_resource_types()) {
      std::vector<std::string> names;
      for (const std::string& field : {type.noun, type.get_collection_name()}) {
        if (target.body.has_field(field)) names = target.body.read_list(field, type.parse_name);
      }
      if (type.noun == target.type.namesake_noun) names = {target.name.name};
      for (std::string& own_name : names) {
        const QualifiedName name = type.qualify_name(target.name.tenant, std::move(own_name));
        if (type.source.find_record(call_->backend.context.state, name) != nullptr) continue;
        references.push_back(type.noun + " " + format_resource_name(name));
      }
    }
    return references;
  }

  void submit_change(std::size_t index, proto::AdminRequest request) {
    if (dry_run_) {
      record_outcome(index, dry_run_->check_request(request).map_error(
                                std::bind_front(redact_error, call_->principal)));
    }
    if (is_dry_run_) return;
    ++pending_count_;
    call_->submit_numbered_change(
        std::move(request), index,
        [job = shared_from_this(), index](const Expected<void>& outcome) {
          job->record_outcome(index, outcome);
          if (--job->pending_count_ == 0 && std::exchange(job->is_suspended_, false)) {
            job->resume_job();
          }
        });
  }

  void record_outcome(std::size_t index, const Expected<void>& outcome) {
    if (outcome) return;
    results_[index] = {{"action", "fail"},
                       {"error", Json::parse(make_error_response(outcome.error()).body)}};
  }

  std::shared_ptr<ApiCall> call_;
  std::vector<Declaration> declarations_;
  bool is_dry_run_;
  std::shared_ptr<DryRun> dry_run_;
  bool is_deletion_;
  Json::array_t results_;
  std::set<std::pair<std::string, QualifiedName>> declared_names_;
  std::size_t next_index_ = 0;
  std::size_t rewritten_byte_count_ = 0;
  std::size_t pending_count_ = 0;
  std::size_t denial_count_ = 0;
  bool is_suspended_ = false;
};

bool has_applied_change(ApiCall& call) {
  for (std::size_t index = 0; call.is_store_available && index < max_apply_resource_count;
       ++index) {
    if (call.is_applied_repeat(index)) return true;
  }
  return false;
}

Expected<void> apply_declarations(ApiCall& call) {
  // A 403 would say that no attempt has changed anything, so a repeat fails only for each resource.
  if (Expected<void> access = check_may_write(call.principal);
      !access && !has_applied_change(call)) {
    return access;
  }
  const bool is_dry_run = call.query.read_optional("dry_run", parse_boolean).value_or(false);
  const bool is_fields_only =
      call.query.read_optional("fields_only", parse_boolean).value_or(false);
  const auto token = call.query.read_optional("dry_run_token", parse_string);
  if (is_fields_only && !is_dry_run) call.query.reject_field("fields_only", "requires dry_run");
  if (token && (!is_dry_run || is_fields_only)) {
    call.query.reject_field("dry_run_token", "requires dry_run without fields_only");
  }
  const bool is_deletion = call.query.read_optional("delete", parse_boolean).value_or(false);
  if (is_deletion && (!is_dry_run || is_fields_only)) {
    call.query.reject_field("delete", "requires dry_run without fields_only");
  }
  RETURN_IF_ERROR(call.finish_reading());
  ASSIGN_OR_RETURN(auto declarations, read_declarations(std::move(call.raw_body)));
  RETURN_IF_ERROR(call.check_store_available());
  if (!is_dry_run && call.request.admit_changes) {
    if (auto refusal = call.request.admit_changes(declarations.size())) {
      call.send_response(std::move(*refusal));
      return {};
    }
  }
  ApiBackend& backend = call.backend;
  std::shared_ptr<DryRun> dry_run;
  if (token) {
    ASSIGN_OR_RETURN(dry_run, backend.dry_runs.take_dry_run(call.principal.tenant, *token));
  } else if (is_dry_run && !is_fields_only) {
    dry_run = std::make_shared<DryRun>(backend.context, backend.admin_client.get_pool_options(),
                                       call.principal.tenant);
    dry_run->exclude_withdrawn_frontends(backend.admin_client.get_frontend_usage());
  }
  std::make_shared<ApplyJob>(call, std::move(declarations), is_dry_run, std::move(dry_run),
                             is_deletion)
      ->resume_job();
  return {};
}

}  // namespace

ApiOperation make_apply_operation() {
  using enum FieldFlag;
  FieldSpecs body;
  for (const ResourceType& type : get_resource_types()) {
    if (!type.is_declarative) continue;
    body.push_back(make_object_spec(type.get_collection_name(),
                                    "A creation needs the fields that POST requires", list,
                                    make_declaration_spec(type).members));
  }
  FieldSpec error = make_problem_spec();
  error.name = "error";
  error.flags = omittable;
  const FieldSpecs result{
      {"action", FieldType::text, "create, update, delete, none or fail"},
      {"was_applied", FieldType::boolean,
       "With none: an earlier attempt with this Idempotency-Key made the change", omittable},
      {"changed_fields", FieldType::text, "What an update changes", list | omittable},
      {"missing_references", FieldType::text,
       "With fields_only, the resources that must be created before this one", list | omittable},
      error};
  return {
      .id = "apply",
      .method = "POST",
      .path = "/v1/apply",
      .summary = "Create or update up to 1,000 resources, each independently of the others",
      .access = OperationAccess::tenant,
      .handler = apply_declarations,
      .query = {{"dry_run", FieldType::boolean, "Change nothing", none, "", false},
                {"dry_run_token", FieldType::text, "Continue the dry run that returned this token"},
                {"delete", FieldType::boolean,
                 "In a dry run, delete the resources, which need only their names", none, "",
                 false},
                {"fields_only", FieldType::boolean,
                 "In a dry run, check no conflicts, quotas or capacity", none, "", false}},
      .body = std::move(body),
      .result = make_schema_spec(
          "ApplyResults",
          {make_object_spec("results", "One for each resource, in the order of application", list,
                            result),
           {"dry_run_token", FieldType::text, "Valid for one request to the same controller",
            omittable}}),
      .has_raw_body = true,
      .checks_write_access = true};
}

}  // namespace ipsecgw
