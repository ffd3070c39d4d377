// A file named X_fuzzer.cc in any module defines make_seeds() and run_input(), and becomes the
// libFuzzer executable X_fuzzer. It may use the module's test doubles.
#pragma once

#include <vector>

#include "shared/common/bytes.h"
#include "shared/common/error.h"

namespace ipsecgw::fuzz {

// Returns valid inputs. Production encoders should build them, so that they follow the format.
[[nodiscard]] std::vector<Bytes> make_seeds();

// Passes input to the code under test, and states the expected properties with IPSECGW_CHECK.
void run_input(ByteSpan input);

// One element of an input that is a sequence of messages or operations.
struct Step {
  std::uint8_t selector = 0;  // Its meaning is the target's.
  Bytes payload;              // An allocation of its own, so ASan detects a read past its end.
};

[[nodiscard]] Bytes encode_steps(const std::vector<Step>& steps);
// Accepts any input. Ignores the steps after the first 32, which bounds the time of an execution.
[[nodiscard]] std::vector<Step> decode_steps(ByteSpan input);

[[nodiscard]] std::vector<Bytes> make_text_seeds(std::initializer_list<std::string_view> texts);

}  // namespace ipsecgw::fuzz
