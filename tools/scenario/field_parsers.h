// Parsers that several parts of a scenario file use.
#pragma once

#include <span>

#include "scenario/event.h"
#include "shared/common/field_reader.h"
#include "shared/common/text.h"
#include "shared/common/units.h"

namespace ipsecgw::scenario {

// Both have inclusive bounds.
struct DurationParser {
  Duration min = 0s;
  Duration max = std::chrono::days(30);

  Expected<Duration> operator()(std::string_view text) const;
};
struct NumberParser {
  double max;

  Expected<double> operator()(std::string_view text) const;
};

// Reads an optional object whose keys are among figure_names.
[[nodiscard]] std::vector<FigureBound> read_figure_bounds(
    FieldReader& reader, std::string_view name, std::span<const std::string_view> figure_names);

// Returns a parser that finds the index of the one element of items with a given name.
template <typename T>
[[nodiscard]] auto make_reference_parser(const std::vector<T>& items, std::string_view kind) {
  return [&items, kind](std::string_view text) -> Expected<std::size_t> {
    const auto has_name = [text](const T& item) { return equals_ignoring_case(item.name, text); };
    const auto match_count = std::ranges::count_if(items, has_name);
    if (match_count != 1) {
      return make_error(ErrorCode::invalid_argument, "expected one {} named {}, found {}", kind,
                        quote_text(text), match_count);
    }
    return std::ranges::find_if(items, has_name) - items.begin();
  };
}

}  // namespace ipsecgw::scenario
