#include "control_plane/api/resource_change.h"

#include <fmt/format.h>

#include "control_plane/api/entity_tag.h"
#include "control_plane/catalog/field_update.h"
#include "control_plane/catalog/peak_rate_lock.h"

namespace ipsecgw {
namespace {

constexpr Revision impossible_revision = -1;

// The scheduler decides every precondition, even one that has already failed here, because only it
// knows whether the request is a repeat of one that it has applied.
void add_precondition(const ChangeTarget& target, const RecordMessage& current_record,
                      proto::AdminRequest& request) {
  const ApiBackend& backend = target.call.backend;
  const std::string& if_match = target.call.request.if_match;
  const std::string& if_none_match = target.call.request.if_none_match;
  const bool is_match =
      (if_match.empty() || matches_record(if_match, backend.entity_tag_key, current_record)) &&
      (if_none_match.empty() ||
       !matches_entity_tag(if_none_match, target.call.describe_record(current_record).entity_tag));
  const StoreCondition condition =
      target.type.source.get_condition(backend.context.state, target.name);
  proto::AdminRequest change = std::exchange(request, {});
  proto::ConditionalRequest& conditional = *request.mutable_conditional();
  conditional.set_key(condition.key);
  conditional.set_mod_revision(is_match ? condition.mod_revision : impossible_revision);
  *conditional.mutable_request() = std::move(change);
}

void add_audit_entry(const ChangeTarget& target, std::string_view verb, ResourceChange& change) {
  *change.request.mutable_audit_entry() =
      make_change_audit_entry(target, verb, fmt::to_string(fmt::join(change.changed_fields, ", ")));
}

// Returns false if the body omits the field or has null.
bool read_setting(const ResourceField& field, RecordMessage& record, FieldInput& input) {
  if (!field.is_setting()) return false;
  if (!input.body.has_field(field.spec.name)) {
    std::ignore = input.body.read_optional(field.spec.name, parse_string);  // Marks it as known.
    return false;
  }
  field.read_value(record, input);
  return true;
}

Expected<void> check_may_set(const FieldSpec& spec, const Principal& principal) {
  if (principal.is_operator() || !spec.has_flag(FieldFlag::operator_write)) return {};
  return make_field_error(ErrorCode::permission_denied, spec.name,
                          "only an operator can change it");
}

Expected<void> check_unlocked(const ResourceField& field, const ChangeTarget& target,
                              const RecordMessage& record) {
  if (target.call.principal.is_operator() || !field.is_locked ||
      !field.is_locked(record, target.call.backend.context).get<bool>()) {
    return {};
  }
  return make_locked_field_error(field.spec.name, target.type.noun);
}

Expected<void> check_may_update(const ResourceField& field, const ChangeTarget& target,
                                const RecordMessage& record) {
  const FieldSpec& spec = field.spec;
  RETURN_IF_ERROR(check_unlocked(field, target, record));
  if (!spec.has_flag(FieldFlag::immutable)) return check_may_set(spec, target.call.principal);
  return make_field_error(ErrorCode::invalid_argument, spec.name,
                          "cannot be changed after the {} is created", target.type.noun);
}

// A secret's getter returns null both if it is absent, and if it is not text or cannot be
// decrypted.
bool has_secret(const ResourceField& field, const RecordMessage& record) {
  if (!field.spec.has_flag(FieldFlag::secret)) return false;
  const auto* descriptor = record.GetDescriptor()->FindFieldByName(field.record_path);
  return descriptor != nullptr && record.GetReflection()->HasField(record, descriptor);
}

}  // namespace

Expected<ResourceChange> prepare_creation(const ChangeTarget& target) {
  ApiCall& call = target.call;
  ResourceChange change;
  const SecretBytes request_secret = call.derive_request_secret(target.change_index);
  FieldInput input{target.body, call.backend.context, call.principal,       change.request,
                   nullptr,     request_secret,       target.is_declaration};
  RecordMessage& record =
      *target.type.begin_creation(change.request, target.name, input.context.random);
  for (const ResourceField& field : target.type.fields) {
    if (read_setting(field, record, input)) {
      RETURN_IF_ERROR(check_may_set(field.spec, call.principal));
    } else if (field.spec.has_flag(FieldFlag::required)) {
      target.body.reject_field(field.spec.name, "is required");
    } else if (field.set_default) {
      field.set_default(record, input);
    }
  }
  RETURN_IF_ERROR(target.body.finish_reading());
  change.creation_results = std::move(input.creation_results);
  add_audit_entry(target, "create", change);
  return change;
}

Expected<ResourceChange> prepare_update(const ChangeTarget& target,
                                        const RecordMessage& current_record) {
  const ControllerContext& context = target.call.backend.context;
  ResourceChange change;
  FieldInput input{target.body, context, target.call.principal, change.request, &current_record};
  input.is_declaration = target.is_declaration;
  const UpdateDraft draft = target.type.begin_update(change.request, current_record);
  std::vector<const ResourceField*> given_fields;
  RecordPaths given_paths;
  for (const ResourceField& field : target.type.fields) {
    if (!read_setting(field, *draft.record, input)) continue;
    given_fields.push_back(&field);
    *given_paths.Add() = field.record_path;
  }
  RETURN_IF_ERROR(target.body.finish_reading());
  given_paths.Add(input.further_paths.begin(), input.further_paths.end());

  const std::unique_ptr<RecordMessage> updated_record(current_record.New());
  updated_record->CopyFrom(current_record);
  replace_record_fields(*updated_record, *draft.record, given_paths);
  for (const ResourceField* field : given_fields) {
    const Expected<void> permission = check_may_update(*field, target, current_record);
    const auto is_changed = [&](const auto& get_value) {
      return get_value && get_value(*updated_record, context) != get_value(current_record, context);
    };
    if (is_changed(field->get_value) || is_changed(field->is_locked) ||
        has_secret(*field, *updated_record) != has_secret(*field, current_record)) {
      RETURN_IF_ERROR(permission);
      change.changed_fields.push_back(field->spec.name);
    }
    if (permission) *draft.paths->Add() = field->record_path;
    // The encryption of a secret is bound to the identity of the current record.
    input.depends_on_current_record |= field->spec.has_flag(FieldFlag::secret);
    input.depends_on_current_record |= field->is_locked && !input.principal.is_operator();
  }
  draft.paths->Add(input.further_paths.begin(), input.further_paths.end());
  if (input.depends_on_current_record || target.call.has_precondition()) {
    add_precondition(target, current_record, change.request);
  }
  add_audit_entry(target, "update", change);
  return change;
}

Expected<proto::AdminRequest> prepare_deletion(const ChangeTarget& target) {
  const RecordMessage* record =
      target.type.source.find_record(target.call.backend.context.state, target.name);
  // The scheduler repeats this check by deletion_scope, since this mirror may lag.
  for (const ResourceField& field : target.type.fields) {
    if (record != nullptr) RETURN_IF_ERROR(check_unlocked(field, target, *record));
  }
  proto::AdminRequest request;
  target.type.request_deletion(request, target.name);
  request.mutable_deletion_scope()->set_is_by_tenant(!target.call.principal.is_operator());
  if (!target.call.has_precondition()) return request;
  if (record != nullptr) {
    add_precondition(target, *record, request);
  } else {
    request.mutable_conditional()->set_mod_revision(impossible_revision);
  }
  return request;
}

proto::AuditEntry make_change_audit_entry(const ChangeTarget& target, std::string_view verb,
                                          std::string details) {
  proto::AuditEntry entry = target.call.make_audit_entry(std::move(details));
  entry.set_tenant(target.name.tenant);
  entry.set_operation(make_operation_id(verb, target.type.noun));
  entry.set_resource(format_resource_name(target.name));
  return entry;
}

std::string make_operation_id(std::string_view verb, std::string_view noun) {
  std::string id = fmt::format("{}_{}", verb, noun);
  std::replace(id.begin(), id.end(), '-', '_');
  return id;
}

}  // namespace ipsecgw
