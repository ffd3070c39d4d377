#include "control_plane/api/resource_type.h"

#include "control_plane/catalog/not_found_error.h"

namespace ipsecgw {

FieldSpecs ResourceType::get_name_specs() const {
  const FieldSpec name{"name", FieldType::text, "1 to 63 letters, digits, '-', '_' or '.'",
                       FieldFlag::required};
  if (scope != ResourceScope::within_tenant) return {name};
  return {{"tenant", FieldType::text, "The tenant that owns it", FieldFlag::required}, name};
}

FieldSpecs ResourceType::get_setting_specs() const {
  FieldSpecs specs;
  for (const ResourceField& field : fields) {
    if (field.is_setting()) specs.push_back(field.spec);
  }
  return specs;
}

FieldSpecs ResourceType::get_mutable_setting_specs() const {
  FieldSpecs specs = get_setting_specs();
  std::erase_if(specs, [](const FieldSpec& spec) { return spec.has_flag(FieldFlag::immutable); });
  for (FieldSpec& spec : specs) {
    spec.flags = FieldFlag{static_cast<std::uint32_t>(spec.flags) &
                           ~static_cast<std::uint32_t>(FieldFlag::required)};
    spec.default_value = nullptr;
  }
  return specs;
}

FieldSpecs ResourceType::get_filter_specs() const {
  FieldSpecs specs{{"search", FieldType::text, "Only those whose TENANT/NAME contains this text"}};
  for (const ResourceField& field : fields) {
    const FieldSpec& spec = field.spec;
    if (!spec.has_flag(FieldFlag::filter)) continue;
    const bool is_identity = spec.value_name == "IDENTITY";  // It may contain commas.
    specs.push_back({spec.name, spec.type,
                     fmt::format("Only those whose {} is one of these {}values", spec.name,
                                 is_identity ? "" : "comma-separated "),
                     is_identity ? FieldFlag::list : FieldFlag::none, spec.value_name});
  }
  return specs;
}

QualifiedName ResourceType::qualify_name(std::string tenant, std::string own_name) const {
  if (scope == ResourceScope::tenant_itself) return {std::move(own_name), ""};
  return {scope == ResourceScope::within_tenant ? std::move(tenant) : "", std::move(own_name)};
}

Expected<const RecordMessage*> ResourceType::find_record(const ClusterState& state,
                                                         const QualifiedName& name) const {
  if (const RecordMessage* record = source.find_record(state, name)) return record;
  if (scope != ResourceScope::cluster && state.tenants.find_record(name.tenant) == nullptr) {
    return make_not_found_error("tenant", name.tenant);
  }
  return make_not_found_error(noun, format_resource_name(name));
}

const ResourceType* find_resource_type(std::string_view noun) {
  for (const ResourceType& type : get_resource_types()) {
    if (type.noun == noun) return &type;
  }
  return nullptr;
}

std::string format_resource_name(const QualifiedName& name) {
  return name.tenant + (name.tenant.empty() || name.name.empty() ? "" : "/") + name.name;
}

}  // namespace ipsecgw
