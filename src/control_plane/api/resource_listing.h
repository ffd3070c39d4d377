// Pages of resources. A page is built in many steps of the work queue, so its items may be of
// different revisions. None is older than the request.
#pragma once

#include "control_plane/api/api_call.h"

namespace ipsecgw {

inline constexpr std::size_t max_page_size = 1000;

// Returns "limit" and "page_token", followed by other_parameters.
[[nodiscard]] FieldSpecs make_page_parameters(const FieldSpecs& other_parameters);
[[nodiscard]] std::size_t read_page_limit(FieldReader& query);
// items is the JSON text of the items, separated by commas.
[[nodiscard]] HttpResponse make_page_response(std::string_view items,
                                              const nlohmann::json& next_page_token);

// Handlers for call.resource_type.
[[nodiscard]] Expected<void> list_resources(ApiCall& call);
[[nodiscard]] Expected<void> export_resources(ApiCall& call);

}  // namespace ipsecgw
