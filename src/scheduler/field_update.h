#pragma once

#include <google/protobuf/util/field_mask_util.h>

#include "common/error.h"

namespace ipsecgw {

// Returns record with the fields that paths names taken from values.
template <typename Record, typename Paths>
Expected<Record> replace_fields(Record record, const Record& values, const Paths& paths) {
  using google::protobuf::util::FieldMaskUtil;
  google::protobuf::FieldMask mask;
  for (const std::string& path : paths) mask.add_paths(path);
  if (!FieldMaskUtil::IsValidFieldMask<Record>(mask)) {
    return make_error(ErrorCode::failed_precondition,
                      "the scheduler runs a release that lacks one of the fields {}",
                      FieldMaskUtil::ToString(mask));
  }
  FieldMaskUtil::MergeOptions options;
  options.set_replace_message_fields(true);
  options.set_replace_repeated_fields(true);
  FieldMaskUtil::MergeMessageTo(values, mask, options, &record);
  return record;
}

}  // namespace ipsecgw
