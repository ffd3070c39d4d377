// Applies the `paths` of an update request to a record.
#pragma once

#include <google/protobuf/message.h>
#include <google/protobuf/repeated_field.h>

#include "shared/common/error.h"

namespace ipsecgw {

using RecordPaths = google::protobuf::RepeatedPtrField<std::string>;

// Fails if the type of record lacks one of paths, which then come from a later release.
[[nodiscard]] Expected<void> check_record_paths(const google::protobuf::Message& record,
                                                const RecordPaths& paths);

// Gives the fields of record that paths names their value in values. paths must be valid.
void replace_record_fields(google::protobuf::Message& record,
                           const google::protobuf::Message& values, const RecordPaths& paths);

template <typename Record>
[[nodiscard]] Expected<Record> replace_fields(Record record, const Record& values,
                                              const RecordPaths& paths) {
  RETURN_IF_ERROR(check_record_paths(record, paths));
  replace_record_fields(record, values, paths);
  return record;
}

}  // namespace ipsecgw
