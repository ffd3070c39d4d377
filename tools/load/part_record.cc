#include "load/part_record.h"

#include <boost/pfr/core.hpp>
#include <nlohmann/json.hpp>

#include "load/figures.h"

namespace ipsecgw::load {
namespace {

using Json = nlohmann::json;

template <typename T>
concept Optional = std::same_as<T, std::optional<typename T::value_type>>;
template <typename T>
concept Scalar = std::is_arithmetic_v<T> || std::is_enum_v<T> || std::same_as<T, std::string>;
template <typename T>
concept ChronoDuration = requires {
  typename T::period;
};
// Refers to state of the running generator, which is no measurement.
template <typename T>
concept Pointer = requires {
  typename T::element_type;
};

// Reflection keeps a new field of a record from being left out.
template <typename T, typename Visitor>
void visit_fields(T& value, Visitor visit) {
  if constexpr (requires { typename T::second_type; }) {
    visit(value.first);
    visit(value.second);
  } else {
    boost::pfr::for_each_field(value, visit);
  }
}

template <typename T>
Json encode_value(const T& value, TimePoint origin) {
  if constexpr (Scalar<T>) {
    return value;
  } else if constexpr (Pointer<T>) {
    return nullptr;
  } else if constexpr (std::same_as<T, TimePoint>) {
    return (value - origin).count();
  } else if constexpr (ChronoDuration<T>) {
    return value.count();
  } else if constexpr (Optional<T>) {
    return value ? encode_value(*value, origin) : Json();
  } else if constexpr (std::same_as<T, checker::DelayHistogram>) {
    return value.get_bucket_counts();
  } else {
    Json elements = Json::array();
    const auto append = [&](const auto& item) { elements.push_back(encode_value(item, origin)); };
    if constexpr (std::ranges::range<T>) {
      std::ranges::for_each(value, append);
    } else {
      visit_fields(value, append);
    }
    return elements;
  }
}

// Throws Json::exception if json does not have the layout of T.
template <typename T>
void decode_value(const Json& json, T& value) {
  if constexpr (Scalar<T>) {
    json.get_to(value);
  } else if constexpr (std::same_as<T, TimePoint>) {
    value = TimePoint(Duration(json.get<Duration::rep>()));
  } else if constexpr (ChronoDuration<T>) {
    value = T(json.get<typename T::rep>());
  } else if constexpr (Optional<T>) {
    if (!json.is_null()) decode_value(json, value.emplace());
  } else if constexpr (std::same_as<T, checker::DelayHistogram>) {
    value = checker::DelayHistogram(json.get<std::vector<std::uint64_t>>());
  } else if constexpr (requires { typename T::mapped_type; }) {
    std::vector<std::pair<typename T::key_type, typename T::mapped_type>> entries;
    decode_value(json, entries);
    value.insert(entries.begin(), entries.end());
  } else if constexpr (std::ranges::range<T>) {
    for (const Json& element : json) decode_value(element, value.emplace_back());
  } else if constexpr (!Pointer<T>) {
    std::size_t index = 0;
    visit_fields(value, [&](auto& field) { decode_value(json.at(index++), field); });
  }
}

// Each part has its own estimate of the time of a fault, and measures outages from that one.
void align_fault_times(const RunRecord& total, std::vector<FaultRecord> part_faults,
                       decltype(checker::Findings::outages)& outages) {
  const auto part_outages = std::exchange(outages, {});
  for (const FaultRecord& fault : total.faults) {
    const auto match = std::ranges::find(part_faults, fault.name, &FaultRecord::name);
    if (match == part_faults.end()) continue;  // The part then has an error.
    if (const auto outage = part_outages.find(match->time); outage != part_outages.end()) {
      outages[fault.time] = outage->second;
    }
    part_faults.erase(match);
  }
}

template <typename T>
void add_optional(std::optional<T>& total, const std::optional<T>& value) {
  if (value) total = total.value_or(0) + *value;
}

// The other fields describe the whole cluster, and keep the values of the first part.
void add_part(RunRecord& total, RunRecord part) {
  total.errors.insert(total.errors.end(), part.errors.begin(), part.errors.end());
  total.tenant_count += part.tenant_count;
  total.tunnel_count += part.tunnel_count;
  total.refused_tunnel_count += part.refused_tunnel_count;
  add_optional(total.committed_capacity_ratio, part.committed_capacity_ratio);
  total.setups.merge(part.setups);
  total.sign_ins.merge(part.sign_ins);
  total.sign_in_delays.merge(part.sign_in_delays);
  total.reconnections.merge(part.reconnections);
  total.bgp_session_count += part.bgp_session_count;
  total.bgp_prefix_count += part.bgp_prefix_count;
  total.move_count += part.move_count;
  total.failed_over_tunnel_count += part.failed_over_tunnel_count;
  add_optional(total.failed_node_packets_per_second, part.failed_node_packets_per_second);
  align_fault_times(total, part.faults, part.generator.findings.outages);
  align_fault_times(total, part.faults, part.generator.findings.interruptions);
  total.generator.merge(part.generator);
}

}  // namespace

std::string encode_part_record(const PartRecord& record) {
  return encode_value(record, record.run.start_time)
      .dump(-1, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
}

Expected<PartRecord> decode_part_record(std::string_view text) {
  PartRecord record;
  try {
    const Json json = Json::parse(text);
    decode_value(json, record);
    if (encode_value(record, TimePoint()) == json) return record;
  } catch (const Json::exception& error) {
    return make_error(ErrorCode::invalid_argument, "not a record of this version: {}",
                      error.what());
  }
  return make_error(ErrorCode::invalid_argument, "not a record of this version: unknown fields");
}

Expected<RunRecord> merge_part_records(std::vector<PartRecord> records,
                                       std::string_view scenario_description,
                                       checker::TimeLimits time_limits) {
  std::ranges::sort(records, {}, [](const PartRecord& record) { return record.part.index; });
  RunRecord total;
  for (std::uint32_t index = 0; index < records.size(); ++index) {
    auto& [part, description, run] = records[index];
    if (part.index != index || part.count != records.size()) {
      return make_error(ErrorCode::invalid_argument, "expected the record of part {}/{}, got {}",
                        index + 1, records.size(), part.to_string());
    }
    if (description != scenario_description || (index > 0 && run.seed != total.seed)) {
      return make_error(ErrorCode::invalid_argument, "part {} ran another scenario or seed",
                        part.to_string());
    }
    // A part that was invalid by itself must not disappear in the totals.
    run.errors = find_invalidity_reasons(run, time_limits);
    for (std::string& error : run.errors) error.insert(0, "part " + part.to_string() + ": ");
    if (index == 0) {
      total = std::move(run);
    } else {
      add_part(total, std::move(run));
    }
  }
  return total;
}

}  // namespace ipsecgw::load
