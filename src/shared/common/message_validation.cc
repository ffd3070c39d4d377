#include "shared/common/message_validation.h"

#include <google/protobuf/message.h>

#include "shared/common/address.h"

namespace ipsecgw {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

bool is_valid_field(const Message& message, const FieldDescriptor* field) {
  if (field->type() != FieldDescriptor::TYPE_BYTES || field->is_repeated() ||
      !field->name().ends_with("address")) {
    return true;
  }
  return IpAddress::from_bytes(as_byte_span(message.GetReflection()->GetString(message, field)))
      .has_value();
}

void append_nested_messages(const Message& message, const FieldDescriptor* field,
                            std::vector<const Message*>& messages) {
  if (field->type() != FieldDescriptor::TYPE_MESSAGE) return;
  const auto& reflection = *message.GetReflection();
  if (!field->is_repeated()) return messages.push_back(&reflection.GetMessage(message, field));
  for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
    messages.push_back(&reflection.GetRepeatedMessage(message, field, index));
  }
}

}  // namespace

bool has_valid_addresses(const Message& message) {
  std::vector<const Message*> messages{&message};
  std::vector<const FieldDescriptor*> fields;  // ListFields() clears it.
  while (!messages.empty()) {
    const Message& current = *messages.back();
    messages.pop_back();
    current.GetReflection()->ListFields(current, &fields);
    for (const FieldDescriptor* field : fields) {
      if (!is_valid_field(current, field)) return false;
      append_nested_messages(current, field, messages);
    }
  }
  return true;
}

}  // namespace ipsecgw
