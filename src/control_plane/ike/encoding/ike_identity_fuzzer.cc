// Identities as users type them, and as peers send them.
#include "control_plane/ike/encoding/identity.h"
#include "fuzz/fuzz_target.h"

namespace ipsecgw::fuzz {
namespace {

// The text goes into logs and device configurations.
void check_printable(const ike::Identity& identity) {
  const char min_character = identity.type == ike::IdentityType::distinguished_name ? ' ' : '!';
  for (const char character : identity.to_string()) {
    IPSECGW_CHECK(character >= min_character && character <= '~' && character != '"',
                  "the text of an identity contains character {:#x}", int{character});
  }
}

}  // namespace

std::vector<Bytes> make_seeds() {
  return make_text_seeds({"192.0.2.1", "2001:db8::1", "User@example.com", "@office.example.com.",
                          "keyid:branch-7", "keyid:#00ff", "@#c0000201", "fqdn:a", "email:a@b",
                          "C=KE, O=\"A, B\", CN=a\\2cb", "/O=A/E=a@b",
                          "CN=Zoë\nS=a+OID.2.5.4.5=7; O=\"\"\"\""});
}

void run_input(ByteSpan input) {
  if (const auto identity = ike::Identity::parse(as_string_view(input))) {
    check_printable(*identity);
    const auto reparsed = ike::Identity::parse(identity->to_string());
    IPSECGW_CHECK(reparsed && reparsed->get_lookup_key() == identity->get_lookup_key(),
                  "{} does not round-trip", identity->to_typed_string());
  }
  for (const Step& step : decode_steps(input)) {
    const ike::Identity identity{ike::IdentityType{step.selector}, step.payload};
    check_printable(identity);
    std::ignore = identity.get_lookup_key();
  }
}

}  // namespace ipsecgw::fuzz
