#pragma once

#include <google/protobuf/message_lite.h>

#include <string>

#include "store/key_value_store.h"

// The envelope of the store's values, which store_schema.h describes.

namespace codedlm::coordinator {

store::Transaction::Put EncodeValue(std::string key, const google::protobuf::MessageLite& message);
Status MakeDamageError(const store::KeyChange& change);
Status ParseValue(const store::KeyChange& change, google::protobuf::MessageLite& message);

template <typename Message>
Result<Message> DecodeValue(const store::KeyChange& change) {
  Message message;
  CODEDLM_RETURN_IF_ERROR(ParseValue(change, message));
  return message;
}

}  // namespace codedlm::coordinator
