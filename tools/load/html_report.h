#pragma once

#include "load/run_record.h"

namespace ipsecgw::load {

// Returns a page without scripts or external resources: summary as text, and charts of the whole
// run and of the time around each event.
[[nodiscard]] std::string render_html_report(const RunRecord& record, std::string_view title,
                                             std::string_view summary);

}  // namespace ipsecgw::load
