#include "control_plane/api/resource_listing.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <deque>

#include "control_plane/api/authorization.h"
#include "control_plane/api/resource_json.h"
#include "control_plane/ike/encoding/identity.h"
#include "shared/common/units.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;

// A step ends at either limit, and takes about 0.2 ms.
constexpr std::size_t max_step_name_count = 256;
constexpr std::size_t max_step_identity_count = 16;  // An identity filter parses each record's.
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

// The values that a filter accepts, as normalize_text() returns them.
using FilterValues = std::set<std::string>;

bool is_identity_field(const FieldSpec& spec) { return spec.value_name == "IDENTITY"; }

Expected<std::string> normalize_text(const FieldSpec& spec, const std::string& text) {
  if (!is_identity_field(spec)) return absl::AsciiStrToLower(text);
  return ike::Identity::parse(text).map(&ike::Identity::get_lookup_key);
}

bool matches_filter(const FieldSpec& spec, const Json& value, const FilterValues& accepted) {
  if (value.is_string()) {
    const Expected<std::string> text = normalize_text(spec, value.get_ref<const std::string&>());
    return text && accepted.contains(*text);
  }
  if (!value.is_array()) return accepted.contains(value.dump());
  return std::any_of(value.begin(), value.end(),
                     [&](const Json& element) { return matches_filter(spec, element, accepted); });
}

Expected<std::string> parse_filter_value(const FieldSpec& spec, const std::string& text) {
  const auto format_value = [](auto value) { return Json(value).dump(); };
  if (spec.type == FieldType::boolean) return parse_boolean(text).map(format_value);
  if (spec.type == FieldType::integer) return parse_count(text).map(format_value);
  const std::vector<std::string> choices = absl::StrSplit(spec.value_name, '|');
  if (choices.size() > 1) RETURN_IF_ERROR(parse_choice(text, {choices.begin(), choices.end()}));
  return normalize_text(spec, text);
}

Expected<FilterValues> parse_filter_values(const FieldSpec& spec,
                                           const std::vector<std::string>& texts) {
  FilterValues values;
  for (const std::string& text : texts) {
    ASSIGN_OR_RETURN(std::string value,
                     parse_filter_value(spec, std::string(trim_whitespace(text))));
    values.insert(std::move(value));
  }
  return values;
}

// texts are the occurrences of the parameter. Each of several is one value, and in a single one
// commas separate values. An identity may contain commas, so that one also counts as a whole.
Expected<FilterValues> parse_filter(const FieldSpec& spec, const std::vector<std::string>& texts) {
  if (texts.size() > 1) return parse_filter_values(spec, texts);
  const std::string& text = texts.front();
  Expected<FilterValues> values = parse_filter_values(spec, absl::StrSplit(text, ','));
  if (!is_identity_field(spec)) return values;
  const Expected<ike::Identity> whole = ike::Identity::parse(text);
  const bool is_key_id = whole && whole->type == ike::IdentityType::key_id;
  if (is_key_id && values) {
    values->insert(whole->get_lookup_key());
    return values;
  }
  const bool has_name = absl::StrContains(text, '=') && !absl::StrContains(text, "keyid:");
  return whole || has_name ? parse_filter_values(spec, texts) : values;
}

struct ListingFilter {
  std::string tenant;  // Empty for every tenant.
  std::string search_text;
  std::vector<std::pair<const ResourceField*, FilterValues>> field_values;
  bool counts_matches = false;  // Also those outside the page.
  std::size_t step_name_count = max_step_name_count;
};

class PageBuilder {
 public:
  PageBuilder(ApiCall& call, ListingFilter filter, ResourceFormatter formatter)
      : call_(call.shared_from_this()),
        context_(call.backend.context),
        source_(call.resource_type->source),
        filter_(std::move(filter)),
        formatter_(std::move(formatter)),
        limit_(read_page_limit(call.query)),
        first_name_(std::max(
            parse_page_token(call.query.read_optional("page_token", parse_string).value_or("")),
            QualifiedName{filter_.tenant, ""})),
        next_name_(filter_.counts_matches ? QualifiedName{filter_.tenant, ""} : first_name_) {}

  // Returns false once it has responded.
  bool run_step() {
    const std::size_t end_size = items_.size() + max_step_byte_count;
    std::size_t name_count = 0;
    bool is_interrupted = false;
    source_.scan_names(context_.state, next_name_, [&](const QualifiedName& name) {
      if (!filter_.tenant.empty() && name.tenant != filter_.tenant) return false;
      if (++name_count > filter_.step_name_count || items_.size() > end_size) {
        next_name_ = name;
        is_interrupted = true;
      } else if (const RecordMessage* record = find_match(name)) {
        add_match(name, *record);
      }
      return !is_interrupted && (filter_.counts_matches || next_page_token_.is_null());
    });
    if (!is_interrupted) send_page();
    return is_interrupted;
  }

 private:
  void add_match(const QualifiedName& name, const RecordMessage& record) {
    ++match_count_;
    if (name < first_name_) {
      if (++offset_ > limit_) previous_page_names_.pop_front();
      previous_page_names_.push_back(name);
    } else if (item_count_ < limit_ && items_.size() <= max_page_byte_count) {
      if (item_count_++ > 0) items_ += ',';
      items_ += serialize_json(formatter_.describe_resource(name, record));
    } else if (next_page_token_.is_null()) {
      next_page_token_ = format_page_token(name);
    }
  }

  void send_page() {
    HttpResponse response = make_page_response(items_, next_page_token_);
    if (filter_.counts_matches) {
      const Json previous_token =
          offset_ == 0 ? Json() : Json(format_page_token(previous_page_names_.front()));
      response.body.insert(
          1, fmt::format(R"("total_count":{},"offset":{},"previous_page_token":{},)", match_count_,
                         offset_, serialize_json(previous_token)));
    }
    call_->send_response(std::move(response));
  }

  [[nodiscard]] const RecordMessage* find_match(const QualifiedName& name) const {
    if (!filter_.search_text.empty() &&
        format_resource_name(name).find(filter_.search_text) == std::string::npos) {
      return nullptr;
    }
    const RecordMessage* record = source_.find_record(context_.state, name);
    if (record == nullptr) return nullptr;
    for (const auto& [field, values] : filter_.field_values) {
      if (!matches_filter(field->spec, field->get_value(*record, context_), values)) return nullptr;
    }
    return record;
  }

  std::shared_ptr<ApiCall> call_;
  const ControllerContext& context_;
  const ResourceSource& source_;
  ListingFilter filter_;
  ResourceFormatter formatter_;
  std::size_t limit_;
  QualifiedName first_name_;
  QualifiedName next_name_;
  std::size_t match_count_ = 0;
  std::size_t offset_ = 0;
  std::deque<QualifiedName> previous_page_names_;
  Json next_page_token_;
  std::size_t item_count_ = 0;
  std::string items_;
};

Expected<void> start_page(ApiCall& call, ListingFilter filter, ResourceFormatter formatter) {
  if (filter.tenant.empty()) filter.tenant = call.principal.tenant;
  const QualifiedName tenant{filter.tenant, ""};
  const auto builder = std::make_shared<PageBuilder>(call, std::move(filter), std::move(formatter));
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
  ListingFilter filter{
      call.resource.tenant,
      absl::AsciiStrToLower(call.query.read_optional("search", parse_string).value_or(""))};
  filter.counts_matches = call.query.read_optional("count", parse_boolean).value_or(false);
  for (const ResourceField* field : fields) {
    if (!field->spec.has_flag(FieldFlag::filter)) continue;
    const auto texts = call.query.read_optional_list(field->spec.name, parse_string);
    if (texts.empty()) continue;
    ASSIGN_OR_RETURN(FilterValues values,
                     parse_filter(field->spec, texts).map_error([&](Error error) {
                       error.field = field->spec.name;
                       return error;
                     }));
    filter.field_values.emplace_back(field, std::move(values));
    if (is_identity_field(field->spec)) filter.step_name_count = max_step_identity_count;
  }
  return start_page(call, std::move(filter),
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
  return start_page(call, {tenant}, std::move(formatter));
}

}  // namespace ipsecgw
