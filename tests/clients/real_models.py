"""Trained models for the optional test stages."""

from huggingface_hub import snapshot_download

from load_tool.station import get_binary_path, run_command


def import_model(name, output_directory):
    source = snapshot_download(name, allow_patterns=["*.json", "model.safetensors"])
    run_command(get_binary_path(), "model", "import", source, "--output", output_directory)
    return output_directory
