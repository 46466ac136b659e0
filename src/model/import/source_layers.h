#pragma once

#include <cstdint>
#include <optional>

#include "base/status.h"
#include "model/import/source_config.h"
#include "model/import/source_family.h"

namespace codedlm::model {

// Sets the RoPE tables, the score scale and the layers of `source`, whose dimensions are valid. The
// lengths are as for ParseRopeSettings.
Status ParseSourceLayers(const TextModel& text_model, uint32_t max_position_count,
                         std::optional<double> stated_length, SourceConfig& source);

// Gives source.model the arithmetic version 1, or else the lowest version from 2 on that computes
// it within its context length. Fails if that is above `max_version`.
Status ChooseArithmeticVersion(uint32_t max_version, SourceConfig& source);

}  // namespace codedlm::model
