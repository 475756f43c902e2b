//! Generates the messages. `protox` reads the schema, so no `protoc` is needed.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=handover.proto");
    let schema = protox::compile(["handover.proto"], ["."])?;
    Ok(prost_build::Config::new()
        .bytes(["."])
        .compile_fds(schema)?)
}
