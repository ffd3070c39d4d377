#pragma once

#include "scenario/scenario.h"

namespace ipsecgw::scenario {

// Reads the list `events`. scenario has its duration and groups.
[[nodiscard]] std::vector<Event> read_events(FieldReader& reader, const Scenario& scenario,
                                             std::span<const std::string_view> figure_names);

// Each reads some fields of an impair event.
[[nodiscard]] fault::Impairment read_impairment(FieldReader& reader);
[[nodiscard]] fault::LinkFault read_link_fault(FieldReader& reader,
                                               const fault::Impairment& impairment);

}  // namespace ipsecgw::scenario
