#include "control_plane/api/resource_listing.h"

#include <absl/strings/str_split.h>

#include "control_plane/api/authorization.h"
#include "control_plane/api/listing_filter.h"
#include "shared/common/units.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;

// A step ends at any of these limits, and takes about 0.3 ms.
constexpr std::size_t max_step_cost = 16'384;
constexpr std::size_t max_step_name_count = 512;
constexpr std::size_t max_step_byte_count = 8 * 1024;
// Only items with thousands of routes or with certificates reach it.
constexpr std::size_t max_page_byte_count = std::size_t{4} << 20U;

std::string format_page_token(const QualifiedName& name) {
  return name.name.empty() ? name.tenant : name.tenant + '~' + name.name;
}

QualifiedName parse_page_token(const std::string& token) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(token, absl::MaxSplits('~', 1));
  return {parts.first, parts.second};
}

struct PageQuery {
  std::string tenant;  // Empty for every tenant.
  ListingFilter filter;
  bool counts_matches = false;  // Also those outside the page.
};

class PageBuilder {
 public:
  PageBuilder(ApiCall& call, PageQuery query, ResourceFormatter formatter)
      : call_(call.shared_from_this()),
        state_(call.backend.context.state),
        source_(call.resource_type->source),
        query_(std::move(query)),
        formatter_(std::move(formatter)),
        limit_(read_page_limit(call.query)),
        first_name_(std::max(
            parse_page_token(call.query.read_optional("page_token", parse_string).value_or("")),
            QualifiedName{query_.tenant, ""})),
        next_name_(query_.counts_matches ? QualifiedName{query_.tenant, ""} : first_name_) {}

  // Returns false once it has responded.
  bool run_step() {
    query_.filter.start_step();
    step_end_size_ = items_.size() + max_step_byte_count;
    step_name_count_ = 0;
    is_interrupted_ = false;
    const TunnelListIndex& index = call_->backend.tunnel_list_index;
    if (const auto* tenants = index.find_tenants(call_->resource_type->noun)) {
      scan_index(index, *tenants);
    } else {
      scan_source();
    }
    if (!is_interrupted_) send_page();
    return is_interrupted_;
  }

 private:
  void scan_index(const TunnelListIndex& index, const TunnelListIndex::Tenants& tenants) {
    const QualifiedName start = next_name_;
    for (auto tenant = tenants.lower_bound(start.tenant); tenant != tenants.end(); ++tenant) {
      const TunnelListIndex::IndexesByName& names = tenant->second;
      for (auto entry = tenant->first == start.tenant ? names.lower_bound(start.name)
                                                      : names.begin();
           entry != names.end(); ++entry) {
        if (!may_visit(tenant->first, entry->first)) return;
        if (query_.filter.matches_name(tenant->first, entry->first) &&
            query_.filter.matches_row(entry->second, index.get_row(entry->second))) {
          add_match(tenant->first, entry->first);
        }
      }
    }
  }

  void scan_source() {
    source_.scan_names(state_, next_name_, [&](const QualifiedName& name) {
      ++step_name_count_;
      if (!may_visit(name.tenant, name.name)) return false;
      if (!query_.filter.matches_name(name.tenant, name.name)) return true;
      if (source_.has_names_without_record || query_.filter.has_field_filters()) {
        const RecordMessage* record = source_.find_record(state_, name);
        if (record == nullptr || !query_.filter.matches_record(*record)) return true;
      }
      add_match(name.tenant, name.name);
      return true;
    });
  }

  // Returns false if the page or the step ends before that name.
  bool may_visit(const std::string& tenant, const std::string& name) {
    if ((!query_.tenant.empty() && tenant != query_.tenant) ||
        (!query_.counts_matches && !next_page_token_.is_null())) {
      return false;
    }
    is_interrupted_ = query_.filter.get_step_cost() > max_step_cost ||
                      step_name_count_ > max_step_name_count || items_.size() > step_end_size_;
    if (is_interrupted_) next_name_ = {tenant, name};
    return !is_interrupted_;
  }

  void add_match(const std::string& tenant, const std::string& name) {
    ++match_count_;
    if (!next_page_token_.is_null()) return;
    if (std::tie(tenant, name) < std::tie(first_name_.tenant, first_name_.name)) {
      if (previous_page_names_.size() < limit_) previous_page_names_.emplace_back();
      QualifiedName& slot = previous_page_names_[offset_++ % limit_];
      slot.tenant = tenant;
      slot.name = name;
    } else if (item_count_ < limit_ && items_.size() <= max_page_byte_count) {
      if (item_count_++ > 0) items_ += ',';
      const QualifiedName qualified_name{tenant, name};
      items_ += serialize_json(formatter_.describe_resource(
          qualified_name, *source_.find_record(state_, qualified_name)));
    } else {
      next_page_token_ = format_page_token({tenant, name});
    }
  }

  void send_page() {
    HttpResponse response = make_page_response(items_, next_page_token_);
    if (query_.counts_matches) {
      const Json previous_token =
          offset_ == 0 ? Json()
                       : Json(format_page_token(
                             previous_page_names_[offset_ % previous_page_names_.size()]));
      response.body.insert(
          1, fmt::format(R"("total_count":{},"offset":{},"previous_page_token":{},)", match_count_,
                         offset_, serialize_json(previous_token)));
    }
    call_->send_response(std::move(response));
  }

  std::shared_ptr<ApiCall> call_;
  const ClusterState& state_;
  const ResourceSource& source_;
  PageQuery query_;
  ResourceFormatter formatter_;
  std::size_t limit_;
  QualifiedName first_name_;
  QualifiedName next_name_;
  std::size_t step_end_size_ = 0;
  std::size_t step_name_count_ = 0;  // Those that source_ has supplied.
  bool is_interrupted_ = false;
  std::size_t match_count_ = 0;
  std::size_t offset_ = 0;
  std::vector<QualifiedName> previous_page_names_;  // A ring of the last limit_ before the page.
  Json next_page_token_;
  std::size_t item_count_ = 0;
  std::string items_;
};

Expected<void> start_page(ApiCall& call, PageQuery query, ResourceFormatter formatter) {
  if (query.tenant.empty()) query.tenant = call.principal.tenant;
  const QualifiedName tenant{query.tenant, ""};
  const auto builder = std::make_shared<PageBuilder>(call, std::move(query), std::move(formatter));
  RETURN_IF_ERROR(call.finish_reading());
  if (!tenant.tenant.empty()) {
    RETURN_IF_ERROR(find_resource_type("tenant")->find_record(call.backend.context.state, tenant));
  }
  call.backend.add_job([builder] { return builder->run_step(); });
  return {};
}

// Returns those of visible_fields that the query parameter "fields" names, or all of them.
FieldSelection read_field_selection(ApiCall& call, FieldSelection visible_fields) {
  const auto text = call.query.read_optional("fields", parse_string);
  if (!text) return visible_fields;
  std::set<std::string> names = absl::StrSplit(*text, ',');
  std::erase_if(visible_fields,
                [&](const ResourceField* field) { return !names.contains(field->spec.name); });
  for (const ResourceField& field : call.resource_type->fields) names.erase(field.spec.name);
  for (const FieldSpec& spec : call.resource_type->get_name_specs()) names.erase(spec.name);
  if (!names.empty()) {
    call.query.reject_field("fields", fmt::format("a {} has no field {}", call.resource_type->noun,
                                                  quote_text(*names.begin())));
  }
  return visible_fields;
}

}  // namespace

FieldSpecs make_page_parameters(const FieldSpecs& other_parameters) {
  FieldSpecs parameters{{"limit", FieldType::integer, "Largest number of items, from 1 to 1,000",
                         FieldFlag::none, "", max_page_size},
                        {"page_token", FieldType::text, "The previous page's next_page_token"}};
  parameters.insert(parameters.end(), other_parameters.begin(), other_parameters.end());
  return parameters;
}

std::size_t read_page_limit(FieldReader& query) {
  return query.read_optional("limit", IntegerParser<std::size_t>{1, max_page_size})
      .value_or(max_page_size);
}

HttpResponse make_page_response(std::string_view items, const Json& next_page_token) {
  return {HttpStatus::ok, fmt::format("{{\"items\":[{}],\"next_page_token\":{}}}\n", items,
                                      serialize_json(next_page_token))};
}

Expected<void> list_resources(ApiCall& call) {
  const ResourceType& type = *call.resource_type;
  const FieldSelection fields = select_visible_fields(type, call.principal);
  PageQuery query{call.resource.tenant, ListingFilter(call.backend.context)};
  query.counts_matches = call.query.read_optional("count", parse_boolean).value_or(false);
  RETURN_IF_ERROR(query.filter.read_query(call.query, fields));
  return start_page(call, std::move(query),
                    {type, read_field_selection(call, fields), call.backend.context});
}

Expected<void> export_resources(ApiCall& call) {
  const ResourceType& type = *call.resource_type;
  const bool has_secrets = call.query.read_optional("secrets", parse_boolean).value_or(false);
  const std::string tenant =
      call.query.read_optional("tenant", parse_resource_name).value_or(call.principal.tenant);
  RETURN_IF_ERROR(
      check_access(call.principal,
                   has_secrets ? OperationAccess::tenant_secret : OperationAccess::tenant, tenant));
  const FieldSelection fields = select_exported_fields(type, call.principal, has_secrets);
  ResourceFormatter formatter(type, fields, call.backend.context);
  formatter.omit_defaults();
  const bool is_audited =
      fields != select_exported_fields(type, call.principal, /*has_secrets=*/false);
  if (is_audited) {
    proto::AuditEntry entry = call.make_audit_entry("secrets");
    entry.set_tenant(tenant);
    entry.set_resource(format_resource_name({tenant, ""}));
    call.record_secret_read(std::move(entry));
  }
  return start_page(call, {tenant, ListingFilter(call.backend.context)}, std::move(formatter));
}

}  // namespace ipsecgw
