#include "fuzz/fuzz_target.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "shared/common/testing/temporary_directory.h"

namespace ipsecgw::fuzz {
namespace {

// Unlike a length prefix, a separator stays valid when a mutation inserts or erases bytes.
constexpr const char* step_separator = "<step>";
constexpr std::size_t max_step_count = 32;

void write_seeds(const std::filesystem::path& corpus_directory) {
  const std::vector<Bytes> seeds = make_seeds();
  for (std::size_t index = 0; index < seeds.size(); ++index) {
    std::ofstream file(corpus_directory / fmt::format("seed-{}", index), std::ios::binary);
    file << as_string_view(seeds[index]) << std::flush;
    IPSECGW_CHECK(file.good(), "cannot write seed {} to {}", index, corpus_directory.string());
  }
}

// Writes the seeds to the corpus directory in arguments. Adds a temporary one if they name neither
// a directory nor an input file.
void prepare_corpus(std::vector<char*>& arguments) {
  const auto path = std::find_if(arguments.begin() + 1, arguments.end(),
                                 [](const char* argument) { return *argument != '-'; });
  if (path == arguments.end()) {
    static const TemporaryDirectory directory;
    static std::string directory_path = directory.get_path();
    arguments.push_back(directory_path.data());
    write_seeds(directory_path);
  } else if (std::filesystem::is_directory(*path)) {
    write_seeds(*path);
  }
}

}  // namespace

Bytes encode_steps(const std::vector<Step>& steps) {
  std::string text;
  for (const Step& step : steps) {
    text += static_cast<char>(step.selector);
    text += as_string_view(step.payload);
    text += step_separator;
  }
  return {text.begin(), text.end()};
}

std::vector<Step> decode_steps(ByteSpan input) {
  std::vector<Step> steps;
  for (const auto text : absl::StrSplit(copy_to_string(input), step_separator, absl::SkipEmpty())) {
    steps.push_back({static_cast<std::uint8_t>(text.front()), {text.begin() + 1, text.end()}});
    if (steps.size() == max_step_count) break;
  }
  return steps;
}

std::vector<Bytes> make_text_seeds(std::initializer_list<std::string_view> texts) {
  std::vector<Bytes> seeds;
  for (const std::string_view text : texts) seeds.emplace_back(text.begin(), text.end());
  return seeds;
}

}  // namespace ipsecgw::fuzz

// NOLINTBEGIN(readability-identifier-naming): libFuzzer calls these by name.
extern "C" int LLVMFuzzerInitialize(int* argument_count, char*** argument_values) {
  spdlog::set_level(spdlog::level::critical);
  static std::vector<char*> arguments(*argument_values, *argument_values + *argument_count);
  ipsecgw::fuzz::prepare_corpus(arguments);
  *argument_count = static_cast<int>(arguments.size());
  *argument_values = arguments.data();
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  ipsecgw::fuzz::run_input({data, size});
  return 0;
}
// NOLINTEND(readability-identifier-naming)
