// The readable form of API resources. Rates and lifetimes get units, and null is "-".
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace ipsecgw::cli {

// name is that of the field, and selects the unit.
[[nodiscard]] std::string format_value(std::string_view name, const nlohmann::json& value);

// Returns a header line, and one line for each element of objects with the fields in columns. Omits
// a column that the objects lack, and all but the first elements of a list.
[[nodiscard]] std::string format_table(const nlohmann::json& objects,
                                       std::vector<std::string> columns);

// Returns one line for each field or list element of object, with leading_fields first.
[[nodiscard]] std::string format_fields(const nlohmann::json& object,
                                        std::vector<std::string> leading_fields);

// result has "events", and may have the "state" of the resource, which noun names.
[[nodiscard]] std::string format_events(const nlohmann::json& result, std::string_view noun);

// result is that of `tunnel diagnose`.
[[nodiscard]] std::string format_diagnosis(const nlohmann::json& result);

// Each takes the result of the action `routes`.
[[nodiscard]] std::string format_tunnel_routes(const nlohmann::json& result);
[[nodiscard]] std::string format_network_routes(const nlohmann::json& result);

}  // namespace ipsecgw::cli
