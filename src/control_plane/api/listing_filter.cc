#include "control_plane/api/listing_filter.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include "control_plane/ike/encoding/identity.h"
#include "shared/common/units.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;

constexpr std::size_t field_cost = 32;
constexpr std::size_t identity_field_cost = 512;  // It parses the record's identity.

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

}  // namespace

Expected<void> ListingFilter::read_query(FieldReader& query, const FieldSelection& fields) {
  search_text_ = absl::AsciiStrToLower(query.read_optional("search", parse_string).value_or(""));
  for (const ResourceField* field : fields) {
    const FieldSpec& spec = field->spec;
    if (!spec.has_flag(FieldFlag::filter)) continue;
    const auto texts = query.read_optional_list(spec.name, parse_string);
    if (texts.empty()) continue;
    ASSIGN_OR_RETURN(FilterValues values, parse_filter(spec, texts).map_error([&](Error error) {
      error.field = spec.name;
      return error;
    }));
    FieldFilter filter{field, std::move(values), TunnelListIndex::find_key_getter(spec.name)};
    if (TunnelListIndex::is_identity_field(spec.name)) {
      for (const std::string& value : filter.values)
        filter.identity_hashes.insert(TunnelListIndex::hash_identity(value));
    }
    fields_.push_back(std::move(filter));
  }
  return {};
}

void ListingFilter::start_step() {
  step_cost_ = 0;
  for (FieldFilter& filter : fields_) filter.matches_by_key.clear();
}

bool ListingFilter::matches_name(std::string_view tenant, std::string_view name) {
  ++step_cost_;
  if (search_text_.empty()) return true;
  ++step_cost_;
  full_name_.assign(tenant).append(tenant.empty() || name.empty() ? "" : "/").append(name);
  return absl::StrContains(full_name_, search_text_);
}

bool ListingFilter::matches_record(const RecordMessage& record) {
  return std::ranges::all_of(fields_,
                             [&](const auto& filter) { return matches_field(filter, record); });
}

bool ListingFilter::matches_row(TunnelIndex index, const TunnelListIndex::Row& row) {
  return std::ranges::all_of(fields_, [&](FieldFilter& filter) {
    const auto evaluate_record = [&] {
      return matches_field(filter, *context_->state.tunnels.find_record(index));
    };
    if (filter.get_key == nullptr) {
      return (filter.identity_hashes.empty() ||
              filter.identity_hashes.contains(row.identity_hash)) &&
             evaluate_record();
    }
    const auto [entry, is_new] = filter.matches_by_key.try_emplace(filter.get_key(row));
    if (is_new) entry->second = evaluate_record();
    return entry->second;
  });
}

bool ListingFilter::matches_field(const FieldFilter& filter, const RecordMessage& record) {
  const FieldSpec& spec = filter.field->spec;
  step_cost_ += is_identity_field(spec) ? identity_field_cost : field_cost;
  return matches_filter(spec, filter.field->get_value(record, *context_), filter.values);
}

}  // namespace ipsecgw
