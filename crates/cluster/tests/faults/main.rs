//! Whole clusters of members on virtual time. The checker watches every event of every test.

mod admission;
mod checker;
mod copies;
mod corners;
mod detection;
mod doubt;
mod durability;
mod forecasts;
mod generations;
mod identity;
mod leaders;
mod maintenance;
mod narrow;
mod operations;
mod partial;
mod patterns;
mod read_indexes;
mod said;
mod storm;
mod suspension;
mod voters;
mod waits;
mod witnesses;
mod worker;
mod world;
mod zones;
