#include "control_plane/api/resource_json.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;

FieldSelection select_fields(const ResourceType& type, const Principal& principal,
                             FieldFlag excluded_flags) {
  if (!principal.is_operator()) excluded_flags = excluded_flags | FieldFlag::operator_read;
  FieldSelection selection;
  for (const ResourceField& field : type.fields) {
    if (field.get_value && !field.spec.has_flag(excluded_flags)) selection.push_back(&field);
  }
  return selection;
}

}  // namespace

FieldSelection select_visible_fields(const ResourceType& type, const Principal& principal) {
  return select_fields(type, principal, FieldFlag::secret);
}

FieldSelection select_exported_fields(const ResourceType& type, const Principal& principal,
                                      bool has_secrets) {
  FieldSelection selection =
      select_fields(type, principal, has_secrets ? FieldFlag::hashed : FieldFlag::secret);
  std::erase_if(selection, [](const ResourceField* field) { return !field->is_setting(); });
  return selection;
}

ResourceFormatter::ResourceFormatter(const ResourceType& type, const FieldSelection& fields,
                                     const ControllerContext& context)
    : type_(type), fields_(fields), context_(context) {}

void ResourceFormatter::omit_defaults() { omits_defaults_ = true; }

Json& ResourceFormatter::describe_resource(const QualifiedName& name, const RecordMessage& record) {
  if (type_.scope == ResourceScope::within_tenant) result_["tenant"] = name.tenant;
  result_["name"] = type_.scope == ResourceScope::tenant_itself ? name.tenant : name.name;
  bool is_previous_null = false;
  for (const ResourceField* field : fields_) {
    Json value = field->get_value(record, context_);
    const bool is_redundant = !std::exchange(is_previous_null, value.is_null()) &&
                              field->spec.has_flag(FieldFlag::alternative);
    // A request treats null as omitted, which would select the default instead of no limit.
    if (omits_defaults_ && value.is_null() && field->spec.default_value.is_number()) {
      value = "unlimited";
    }
    if (is_redundant || (omits_defaults_ && is_default(*field, record, value))) {
      result_.erase(field->spec.name);
    } else {
      result_[field->spec.name] = std::move(value);
    }
  }
  return result_;
}

// A field without a stated default has that of an empty record.
bool ResourceFormatter::is_default(const ResourceField& field, const RecordMessage& record,
                                   const Json& value) {
  if (value.is_null()) return true;
  if (field.spec.has_flag(FieldFlag::required | FieldFlag::secret)) return false;
  if (field.get_default) return value == field.get_default(record, context_);
  const auto [entry, is_new] = defaults_.try_emplace(&field, field.spec.default_value);
  if (is_new && !field.set_default) {
    entry->second = field.get_value(*std::unique_ptr<RecordMessage>(record.New()), context_);
  }
  return value == entry->second;
}

}  // namespace ipsecgw
