// Store keys: a parser accepts only what format_key() returns, so no record has two keys.
#include "control_plane/store/record_key.h"
#include "fuzz/fuzz_target.h"

namespace ipsecgw::fuzz {
namespace {

template <typename Key>
void check_key(std::string_view text) {
  Key key{};
  IPSECGW_CHECK(!parse_key(text, key) || format_key(key) == text, "'{}' is read as '{}'", text,
                format_key(key));
}

}  // namespace

std::vector<Bytes> make_seeds() {
  const OwnerId owner{0xabc, 0xdef};
  return make_text_seeds({format_key(17U), format_key(owner)});
}

void run_input(ByteSpan input) {
  check_key<std::uint32_t>(as_string_view(input));
  check_key<OwnerId>(as_string_view(input));
}

}  // namespace ipsecgw::fuzz
