# DeepSeek-R1-0528-Qwen3-8B was refused for its `attn_factor`

- **Found by.** A review of the refused members (a model).
- **How it showed.** The import named `attn_factor` as an unknown member of `rope_scaling`.
- **Cause.** `transformers` 5.27 warns about that key and ignores it, and vLLM multiplies YaRN's attention factor by it. The model's 0.878 cancels the factor 1.139 of its scaling by 4.
- **Fix.** The import ignores it, as `transformers` does, and the guide gives the setting for vLLM's reading.
- **Cost.** None. The two readings were not compared on the trained weights.
- **Test.** A case of `test_equivalent_configuration`.
