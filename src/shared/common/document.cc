#include "shared/common/document.h"

#include <absl/container/flat_hash_set.h>

#include <nlohmann/json.hpp>

#include "shared/common/text.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;

// Returns the library's message without its ID and the input that it quotes, which may be a secret.
std::string_view describe_json_error(const Json::exception& error) {
  std::string_view message = error.what();
  message.remove_prefix(message.find(' ') + 1);
  return message.substr(0, std::min(message.find("; last read"), message.find(" parsing '")));
}

// A SAX handler that checks what Json::parse() does not: nesting depth and duplicate keys.
class JsonValidator final : public nlohmann::json_sax<Json> {
 public:
  [[nodiscard]] const Expected<void>& get_status() const { return status_; }

  bool null() override { return true; }
  bool boolean(bool /*value*/) override { return true; }
  bool number_integer(number_integer_t /*value*/) override { return true; }
  bool number_unsigned(number_unsigned_t /*value*/) override { return true; }
  bool number_float(number_float_t /*value*/, const string_t& /*text*/) override { return true; }
  bool string(string_t& /*value*/) override { return true; }
  bool binary(binary_t& /*value*/) override { return true; }
  bool start_array(std::size_t size) override { return start_object(size); }
  bool end_array() override { return end_object(); }

  bool start_object(std::size_t /*size*/) override {
    keys_by_depth_.emplace_back();
    status_ = check_document_depth(keys_by_depth_.size());
    return status_.has_value();
  }
  bool end_object() override {
    keys_by_depth_.pop_back();
    return true;
  }
  bool key(string_t& name) override {
    if (!keys_by_depth_.back().insert(name).second) {
      status_ = make_error(ErrorCode::invalid_argument, "duplicate key {}", quote_text(name));
    }
    return status_.has_value();
  }
  bool parse_error(std::size_t position, const std::string& /*token*/,
                   const Json::exception& error) override {
    status_ = make_error(ErrorCode::invalid_argument, "invalid JSON at byte {}: {}", position,
                         describe_json_error(error));
    return false;
  }

 private:
  std::vector<absl::flat_hash_set<std::string>> keys_by_depth_;
  Expected<void> status_;
};

}  // namespace

Expected<void> check_document_size(std::size_t size, std::size_t max_size) {
  if (size <= max_size) return {};
  return make_error(ErrorCode::invalid_argument, "the document exceeds the limit of {} bytes",
                    max_size);
}

Expected<void> check_document_depth(std::size_t depth) {
  if (depth <= max_document_depth) return {};
  return make_error(ErrorCode::invalid_argument, "nesting exceeds the limit of {} levels",
                    max_document_depth);
}

Expected<Json> parse_json_document(std::string_view text, std::size_t max_size) {
  RETURN_IF_ERROR(check_document_size(text.size(), max_size));
  // The library would take it for the end of the text.
  if (const std::size_t index = text.find('\0'); index != std::string_view::npos) {
    return make_error(ErrorCode::invalid_argument,
                      "invalid JSON at byte {}: a NUL byte; save the text as UTF-8", index + 1);
  }
  JsonValidator validator;
  Json::sax_parse(text, &validator);
  RETURN_IF_ERROR(validator.get_status());
  return Json::parse(text);
}

}  // namespace ipsecgw
