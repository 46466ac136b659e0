#include <unistd.h>

#include <memory>

#include "base/physical_memory.h"
#include "cli/command.h"
#include "reference_stream/reference_stream.h"

namespace codedlm::cli {
namespace {

struct ReferenceOptions {
  std::string model_directory;
  size_t thread_count = GetAvailableCpuCount();
  reference_stream::ReferenceStreamOptions stream;
};

Status RunReference(const ReferenceOptions& options) {
  CODEDLM_ASSIGN_OR_RETURN(const model::Model model, model::Model::Open(options.model_directory));
  ThreadPool pool(options.thread_count);
  return reference_stream::RunReferenceStream(model, options.stream, pool, STDIN_FILENO, stdout);
}

CommandRegistration::Action DefineReference(CLI::App& command) {
  auto options = std::make_shared<ReferenceOptions>();
  options->stream.cache_bytes = GetPhysicalMemoryBytes() / 8;
  command.add_option("--model", options->model_directory, "Model directory")->required();
  command.add_option("--threads", options->thread_count, "Thread count; default: all CPUs")
      ->check(CLI::Range(1, 1024));
  command.add_option("--cache-bytes", options->stream.cache_bytes,
                     "Memory for the attention cache; default: an eighth of physical memory");
  command.add_flag("--verify", options->stream.verifies_answers,
                   "Each line is a request, a tab and an answer, which is computed like a prompt. "
                   "The output ends after the first token that differs");
  command.add_flag("--logits", options->stream.prints_logits,
                   "Also print every position's logits, in units of 2^-16");
  command
      .add_option("--logit-stride", options->stream.logit_stride,
                  "Print only the logits of positions that are multiples of this")
      ->check(CLI::PositiveNumber)
      ->needs("--logits");
  command.add_flag("--perplexity", options->stream.prints_perplexity,
                   "Also print the prompt's perplexity and per-token log probabilities");
  return [options] { return RunReference(*options); };
}

const CommandRegistration kReferenceCommand(
    "reference", "Answer one JSON completion request per stdin line on this machine alone",
    DefineReference);

}  // namespace
}  // namespace codedlm::cli
