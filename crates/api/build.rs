fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let files = protox::compile(["hopcheck/v1/hopcheck.proto"], ["proto"])?;
    let settings = tonic_prost_build::configure().bytes(".").codec_path("crate::SmallCodec");
    let settings = settings.extern_path(".hopcheck.v1.WatchResponse", "crate::WatchResponse");
    Ok(settings.compile_fds(files)?)
}
