// JSON and YAML documents: what a parser accepts can be written as JSON and read back.
#include <nlohmann/json.hpp>

#include "fuzz/fuzz_target.h"
#include "shared/common/document.h"

namespace ipsecgw::fuzz {

std::vector<Bytes> make_seeds() {
  return make_text_seeds({R"({"name": "caf\u00e9", "routes": [{"vni": 1e2}, null, true, -0.5]})",
                          "\xef\xbb\xbfname: node-1\r\ntls: {ca_file: 'ca.pem'} # Comment\r\n",
                          "---\nbase: &base [1, ~, \"\\x41\"]\ncopy:\n  - *base\n  - !!str no\n",
                          "? key\n: |\n  literal\nfolded: >-\n  text\n"});
}

void run_input(ByteSpan input) {
  for (const auto parse_document : {parse_json_document, parse_yaml_document}) {
    const Expected<nlohmann::json> document =
        parse_document(as_string_view(input), max_document_size);
    if (!document) continue;
    const std::string text = document->dump();
    IPSECGW_CHECK(nlohmann::json::parse(text) == *document, "{} does not round-trip", text);
  }
}

}  // namespace ipsecgw::fuzz
