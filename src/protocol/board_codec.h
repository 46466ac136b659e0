#pragma once

#include "base/board_readings.h"
#include "protocol/board.pb.h"

namespace codedlm::protocol {

proto::BoardReadings EncodeBoardReadings(const BoardReadings& readings);

// `message` is untrusted. A version that is not at most 32 ASCII letters, digits and ".+-~" becomes
// "invalid".
BoardReadings DecodeBoardReadings(const proto::BoardReadings& message);

}  // namespace codedlm::protocol
