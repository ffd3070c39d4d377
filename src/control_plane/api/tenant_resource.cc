#include "control_plane/api/tenant_resource.h"

#include "control_plane/api/certificate_fields.h"
#include "control_plane/api/fields/shared_rate_fields.h"
#include "control_plane/scheduler/free_capacity.h"
#include "shared/common/units.h"

namespace ipsecgw {
namespace {

using Tenant = proto::TenantRecord;

// name is that of both the JSON field and the record's optional field.
template <auto ParseLimit>
void add_quota_field(FieldTable<Tenant>& fields, const std::string& name, FieldType type,
                     const std::string& subject,
                     std::optional<std::uint64_t> EnforcedQuotas::*enforced_quota) {
  const auto* field = Tenant::descriptor()->FindFieldByName(name);
  const auto* reflection = Tenant::GetReflection();
  fields.add_setting(
      {name, type,
       fmt::format("Quota on {}, or unlimited (a default if a token can write)", subject),
       FieldFlag::nullable | FieldFlag::operator_write},
      name, parse_limit<ParseLimit>,
      [=](Tenant& tenant, std::optional<std::uint64_t> limit) {
        if (limit) reflection->SetUInt64(&tenant, field, *limit);
      },
      [=](const Tenant& tenant) {
        return make_nullable(reflection->HasField(tenant, field),
                             reflection->GetUInt64(tenant, field));
      });
  fields.add_status(
      {"enforced_" + name, type, fmt::format("{}, or its present default. Null if unlimited", name),
       FieldFlag::nullable},
      [=](const Tenant& tenant, const ControllerContext& context) {
        const auto quota = compute_enforced_quotas(context.state, tenant).*enforced_quota;
        return make_nullable(quota.has_value(), quota.value_or(0));
      });
}

FieldTable<Tenant> make_tenant_fields() {
  FieldTable<Tenant> fields;
  add_shared_rate_fields(fields);
  add_quota_field<parse_count>(fields, "max_tunnels", FieldType::integer, "the number of tunnels",
                               &EnforcedQuotas::tunnel_count);
  add_quota_field<parse_bit_rate>(fields, "max_committed_rate", FieldType::bit_rate,
                                  "the total committed bit rate", &EnforcedQuotas::bits_per_second);
  add_quota_field<parse_packet_rate>(fields, "max_committed_packet_rate", FieldType::packet_rate,
                                     "the total committed packet rate",
                                     &EnforcedQuotas::packets_per_second);
  fields.add_setting(
      {"max_peak_rate", FieldType::bit_rate,
       "Highest peak_rate of each tunnel and endpoint, or unlimited",
       FieldFlag::nullable | FieldFlag::operator_write},
      "max_peak_rate", parse_limit<parse_committed_rate>,
      [](Tenant& tenant, std::optional<std::uint64_t> rate) {
        if (rate) tenant.set_max_peak_rate(*rate);
      },
      [](const Tenant& tenant) {
        return make_nullable(tenant.has_max_peak_rate(), tenant.max_peak_rate());
      });
  add_certificate_fields(fields);
  fields.add_status({"uid", FieldType::text,
                     "Distinguishes the tenants that have had one name, in usage entries"},
                    [](const Tenant& tenant) { return fmt::format("{:016x}", tenant.uid()); });
  return fields;
}

ResourceSource make_tenant_source() {
  return {[](const ClusterState& state, const QualifiedName& start, NameVisitor visit_name) {
            const auto& tenants = state.tenants.get_entries();
            auto entry = tenants.lower_bound(start.tenant);
            while (entry != tenants.end() && visit_name({entry->first, ""})) ++entry;
          },
          [](const ClusterState& state, const QualifiedName& name) {
            return state.tenants.find_record(name.tenant);
          },
          [](const ClusterState& state, const QualifiedName& name) {
            return state.tenants.get_condition(name.tenant);
          }};
}

RecordMessage* begin_tenant_creation(proto::AdminRequest& request, const QualifiedName& name,
                                     RandomSource& random) {
  request.mutable_create_tenant()->set_name(name.tenant);
  request.mutable_create_tenant()->set_uid(random.generate_integer<std::uint64_t>());
  return request.mutable_create_tenant();
}

UpdateDraft begin_tenant_update(proto::AdminRequest& request, const RecordMessage& current_record) {
  proto::UpdateTenantRequest& update = *request.mutable_update_tenant();
  update.mutable_tenant()->set_name(static_cast<const Tenant&>(current_record).name());
  return {update.mutable_tenant(), update.mutable_paths()};
}

void request_tenant_deletion(proto::AdminRequest& request, const QualifiedName& name) {
  request.set_delete_tenant(name.tenant);
}

}  // namespace

ResourceType make_tenant_type() {
  return {.noun = "tenant",
          .summary = "a tenant",
          .scope = ResourceScope::tenant_itself,
          .fields = make_tenant_fields().get_fields(),
          .source = make_tenant_source(),
          .begin_creation = begin_tenant_creation,
          .begin_update = begin_tenant_update,
          .request_deletion = request_tenant_deletion,
          .actions = {make_gateway_ca_action()},
          .lifecycle_access = OperationAccess::operator_only,
          .columns = {"max_tunnels", "max_committed_rate", "max_committed_packet_rate",
                      "committed_rate", "peak_rate"},
          .example_name = "acme",
          .update_example = "--max-tunnels 10 --max-committed-rate 1gbit"};
}

}  // namespace ipsecgw
